"""Sends an upload as a delta, without the fallback to a whole upload that real clients have."""

from protoblend.protocol.deltas import BASE_UPLOAD_HEADER, UPLOAD_DIGEST_HEADER, encode_delta
from protoblend.protocol.uploads import compute_upload_digest, encode_canonical, encode_upload
from tests.support.api_client import MSGPACK


def put_whole(api, site_id, key, upload, url=None):
    headers = {"Content-Type": MSGPACK}
    return api.put_upload(site_id, *key, encode_upload(upload), headers=headers, url=url)


def put_delta(api, site_id, key, upload, base_key, base, url=None):
    """Each key is a round and a sequence."""
    headers = {
        "Content-Type": MSGPACK,
        BASE_UPLOAD_HEADER: "{}/{}".format(*base_key),
        UPLOAD_DIGEST_HEADER: compute_upload_digest(upload),
    }
    body = encode_delta(encode_upload(upload), encode_canonical(base))
    return api.put_upload(site_id, *key, body, headers=headers, url=url)
