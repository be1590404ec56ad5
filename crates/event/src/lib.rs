//! Matrix PDUs: canonical JSON, event IDs, signatures and a packed form.
