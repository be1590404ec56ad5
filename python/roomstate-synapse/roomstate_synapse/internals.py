# SPDX-License-Identifier: AGPL-3.0-or-later
"""The private parts of Synapse that the module relies on, and the means to replace them."""

import inspect
import pkgutil
from importlib.metadata import version

# The releases on which `roomstate-lab module` has passed. Even a patch release may change the rules.
KNOWN_RELEASES = ("1.162.0", "1.163.1", "1.163.2", "1.167.1")

STATE = "synapse.state:"
PERSISTENCE = "synapse.storage.controllers.persist_events:EventsPersistenceStorageController."
JOINING = "synapse.handlers.federation:FederationHandler."
RECEIVING = "synapse.handlers.federation_event:FederationEventHandler."
CLIENT = "synapse.federation.federation_client:FederationClient."
STORE = "synapse.storage.databases.main:DataStore."

# The names of the parameters of all that is replaced or called. Some releases lack those
# with a question mark.
SIGNATURES = {
    STATE + "_make_state_cache_entry": "new_state state_groups_ids",
    STATE + "_StateCacheEntry": "state state_group prev_group delta_ids",
    STATE + "StateHandler.resolve_state_groups_for_events": (
        "self room_id event_ids await_full_state"
    ),
    STATE + "StateResolutionHandler.resolve_events_with_store": (
        "self room_id room_version state_sets event_map state_res_store"
    ),
    PERSISTENCE + "_get_new_state_after_events": (
        "self room_id events_context old_latest_event_ids new_latest_event_ids should_prune"
    ),
    PERSISTENCE + "_calculate_current_state": "self room_id",
    PERSISTENCE + "_calculate_state_delta": "self room_id current_state",
    STORE + "_censor_event_txn": "self txn event_id pruned_json",
    STORE + "mark_event_rejected_txn": "self txn event_id rejection_reason",
    STORE + "_invalidate_caches_for_room_events": "self room_id",
    STORE + "_invalidate_caches_for_room_events_and_stream": "self txn room_id",
    STORE + "invalidate_get_event_cache_after_txn": "self txn event_id",
    STORE + "_send_invalidation_to_replication": "self txn cache_name keys",
    STORE + "register_external_cached_function": "self cache_name func",
    "synapse.storage.databases.state:StateGroupDataStore.store_state_group": (
        "self event_id room_id prev_group delta_ids current_state_ids"
    ),
    JOINING + "do_invite_join": "self target_hosts room_id joinee content",
    JOINING + "_make_and_verify_event": (
        "self target_hosts room_id user_id membership content params"
    ),
    JOINING + "_sync_partial_state_room": "self initial_destination other_destinations room_id",
    RECEIVING + "_compute_event_context_with_maybe_missing_prevs": "self dest event",
    RECEIVING + "_get_state_ids_after_missing_prev_event": "self destination room_id event_id",
    RECEIVING + "_get_state_and_persist": "self destination room_id event_id",
    RECEIVING + "_get_events_and_persist": "self destination room_id event_ids",
    RECEIVING + "_auth_and_persist_outliers": "self room_id events from_send_join?",
    CLIENT + "_check_sigs_and_hash_and_fetch_one": (
        "self pdu origin room_version record_failure_callback"
    ),
    CLIENT + "send_join": "self destinations pdu room_version partial_state",
    CLIENT + "_do_send_join": "self room_version destination pdu omit_members",
}


def why_unknown(api, also_known: list[str]) -> str | None:
    """Says why the module must not touch this Synapse, if it must not."""
    release = version("matrix-synapse")
    if release not in (*KNOWN_RELEASES, *also_known):
        return f"it knows Synapse {', '.join(KNOWN_RELEASES)}, and this is {release}"
    for name, parameters in SIGNATURES.items():
        try:
            found = list(inspect.signature(pkgutil.resolve_name(name)).parameters)
        except (ImportError, AttributeError):
            return f"this Synapse lacks {name}"
        required = [it for it in parameters.split() if not it.endswith("?")]
        if found not in (required, parameters.replace("?", "").split()):
            return f"{name} takes other parameters in this Synapse"
    if "resolve_events_with_store" in vars(api._hs.get_state_resolution_handler()):
        return "something else has replaced Synapse's resolver"
    return None


class Overlay:
    """Stands for an object, but has some attributes of its own.

    A method of Synapse's that is called on an overlay runs unchanged and reads those attributes.
    Nobody else sees them.
    """

    def __init__(self, original, **attributes):
        vars(self).update(attributes, _overlaid=original)

    def __getattr__(self, name):
        return getattr(self._overlaid, name)
