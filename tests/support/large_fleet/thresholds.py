"""The constants that only a large fleet crosses, with values that 40 sites cross.

None of them may change an answer. Add each new size threshold or step size here.
"""

# By module below `protoblend`, and by the constant's name.
SCALED_THRESHOLDS = {
    "admin.verification": {"_SITES_PER_BATCH": 16},
    "aggregation.peer.planning": {"_BLOCK_SIZE": 24},
    "aggregation.peer.search.distances": {
        "_MAX_DOUBLED_PART_PEER_COUNT": 8,
        "_QUERY_BLOCK_ROW_COUNT": 16,
    },
    "aggregation.sites": {"BATCH_SIZE": 16, "TILE_SIZE": 12},
    "control.archive.checkpointer": {"_MAX_ENTRIES_BETWEEN_CHECKPOINTS": 20},
    "control.archive.expected_records": {"_ROWS_PER_STEP": 7},
    "control.consensus.follower": {"_MAX_GROUP_SIZE_BYTES": 128},
    "control.state.chunks": {"_ITEMS_PER_CHUNK": 18},
    "control.state.tables": {"ITEMS_PER_STEP": 7},
    "delivery.blend_fetcher": {"_MAX_BLENDS_PER_CALL": 2},
    "delivery.blend_source": {"_BLENDS_PER_MESSAGE": 2, "_BLENDS_PER_STEP": 5},
    "delivery.long_poll": {"MAX_BATCH_SIZE": 2, "_SENDS_PER_STEP": 1},
    "ingest.admission": {"_MAX_SERVED_SITE_COUNT": 4},
    "ingest.batcher": {"_MAX_BATCH_UPLOAD_COUNT": 3, "_MAX_PACED_UPLOAD_RATE": 10},
    "ingest.storage.reader": {"_BATCH_SIZE": 3},
    "node.frontend.blend_api": {"_MIN_DELIVERY_POLL_COUNT": 2},
    "node.frontend.main": {"_MIN_BATCHED_CONNECTION_COUNT": 8},
    "node.state.front_ends": {"_ACCEPTING_STEP_COUNT": 4},
    "node.state.pacing": {"_FULLY_PACED_SITE_COUNT": 160},
    "replication.quorum": {"_MIN_SELECTIVE_REFERENCE_COUNT": 1},
    "replication.replicator": {"MAX_RECORDS_PER_READ": 3},
    "reporting.dashboard.measurer": {"_SITES_PER_STEP": 2},
    "reporting.dashboard.site_lists": {"_SITES_PER_STEP": 7},
    "reporting.inventory": {"_SITES_PER_STEP": 7},
    "reporting.site_health": {"_SITES_PER_STEP": 7},
    "reporting.summaries": {"_MAX_LOCAL_ROW_COUNT": 0},
    "reporting.table_loader": {"_SITES_PER_BATCH": 7},
    "rounds.compute_client": {"_MIN_PRELOADED_SITE_COUNT": 0, "_PRELOADED_SITES_PER_STEP": 16},
    "rounds.index": {"_ROWS_PER_HASH_STEP": 7},
    "rounds.inputs": {
        "_MAX_SITE_COUNT_HELD_WHOLE": 0,
        "_MAX_UPLOADS_PER_PREFETCH": 5,
        "_MIN_SINGLE_PASS_COUNT": 0,
        "_RECEIPTS_PER_STEP": 16,
        "_UPLOADS_PER_STEP": 4,
    },
    "rounds.results": {
        "_BLENDS_PER_BATCH": 7,
        "_ROWS_PER_READ": 9,
        "_SITES_PER_LOOKUP": 5,
        "_UPLOADS_PER_BATCH": 4,
    },
    "rounds.scheduler": {"_MIN_RESERVED_SIZE_BYTES": 0},
    "rounds.state_copy": {"_MIN_DIRECT_READ_COUNT": 2},
    "runtime.tasks": {"_RELEASE_BATCH_SIZE": 7},
    "serving.calls": {"MAX_STEPS_PER_ITERATION": 2},
    "serving.http.poller": {"_MAX_BATCH_SIZE": 4},
    "serving.ipc.channel": {"_MAX_FRAME_MESSAGE_COUNT": 2, "_MAX_MESSAGES_PER_ITERATION": 4},
    "storage.blocks": {"_MIN_DIRECT_SIZE_BYTES": 8 << 10},
    "storage.index": {"_DIGESTS_PER_STEP": 3},
    "storage.segments": {
        "_CACHED_RECORD_COUNT": 16,
        "_CACHED_TAIL_SIZE_BYTES": 16 << 10,
        "_MAX_UNSORTED_RECORD_COUNT": 4,
        "_MIN_UNSAVED_SIZE_BYTES": 16 << 10,
    },
}

# `test_large_fleet.py` requires every other threshold whose operands can be observed to be crossed.
RARELY_CROSSED_NAMES = {
    # These need a burst of requests, which depends on the scheduling of the processes.
    "control.consensus.follower._MAX_GROUP_SIZE_BYTES",
    "delivery.blend_fetcher._MAX_BLENDS_PER_CALL",
    "delivery.blend_source._BLENDS_PER_MESSAGE",
    "delivery.long_poll.MAX_BATCH_SIZE",
    "delivery.long_poll._SENDS_PER_STEP",
    "ingest.batcher._MAX_BATCH_UPLOAD_COUNT",
    "node.frontend.blend_api._MIN_DELIVERY_POLL_COUNT",
    "rounds.inputs._MAX_UPLOADS_PER_PREFETCH",
    "serving.calls.MAX_STEPS_PER_ITERATION",
    "serving.ipc.channel._MAX_FRAME_MESSAGE_COUNT",
    # An overload, and an expiry of manifests.
    "ingest.admission._MAX_SERVED_SITE_COUNT",
    "control.archive.expected_records._ROWS_PER_STEP",
    # `test_large_rounds.py` forces these, which race with the replay of the log.
    "rounds.compute_client._MIN_PRELOADED_SITE_COUNT",
    "rounds.compute_client._PRELOADED_SITES_PER_STEP",
    "rounds.inputs._MIN_SINGLE_PASS_COUNT",
}
