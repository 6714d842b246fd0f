"""Limits that every node enforces and every client can rely on."""

CLASS_COUNT = 21
MIN_SAMPLE_COUNT = 3
MIN_UNLABELLED_COUNT = 256
MAX_SAMPLE_COUNT = 2**32 - 1
MAX_DIMENSION = 1024
MAX_BODY_SIZE_BYTES = 1 << 20
BODY_TIMEOUT_SECONDS = 30.0
MAX_IDENTIFIER_LENGTH = 64
MAX_TAG_COUNT = 16
MAX_TAG_LENGTH = 128
# A site's label requests: the open ones, and those of one call.
MAX_OPEN_REQUEST_COUNT, MAX_REQUEST_COUNT = 10, 100
# Rounds and sequences stay exact in a JSON number.
MAX_INTEGER = 2**53 - 1
MAX_SPACES_PER_ROUND = 64
MAX_UPLOADS_PER_SITE_AND_ROUND = 64
MAX_WAIT_SECONDS = 900.0
# A connection that a node closes before its TLS handshake, after this long or more, shows overload.
MIN_SHED_DELAY_SECONDS = 1.0
# A token bucket for each site on each node.
SITE_REQUESTS_PER_SECOND = 100.0
SITE_REQUEST_BURST = 500.0
MAX_SITES_PER_ADMIN_REQUEST = 5000
MAX_HEAD_SIZE_BYTES = 32 << 10
