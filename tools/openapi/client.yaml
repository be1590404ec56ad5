# Settings for openapi-python-client. It knows no JSON lines, so it is told to hand those over as bytes.
package_name_override: roomstate_client
post_hooks: []
content_type_overrides:
  application/x-ndjson: application/octet-stream
  application/x-tar: application/octet-stream
  application/openmetrics-text: text/plain
