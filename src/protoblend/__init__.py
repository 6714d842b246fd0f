"""Occupancy counting sites that improve each other's models by sharing prototypes.

Every name loads on first use, so `import protoblend` is quick and a site never loads a server
dependency. Only `aggregate` needs one (Numba).
"""

import importlib.util
from typing import TYPE_CHECKING

from protoblend.version import __version__ as __version__

if TYPE_CHECKING:
    from protoblend.aggregation import aggregate as aggregate
    from protoblend.protocol.blends import Blend as Blend
    from protoblend.protocol.messages import CurrentRound as CurrentRound
    from protoblend.protocol.messages import Receipt as Receipt
    from protoblend.protocol.uploads import Upload as Upload
    from protoblend.site.client.asynchronous import AsyncSiteClient as AsyncSiteClient
    from protoblend.site.client.asynchronous import create_upload as create_upload
    from protoblend.site.client.blocking import SiteClient as SiteClient
    from protoblend.site.client.outcomes import Acknowledged as Acknowledged
    from protoblend.site.client.outcomes import Discarded as Discarded
    from protoblend.site.client.outcomes import RoundResult as RoundResult
    from protoblend.site.client.tls import create_ssl_context as create_ssl_context
    from protoblend.site.client.transport import Attempt as Attempt
    from protoblend.site.csi.extractor import CsiExtractor as CsiExtractor
    from protoblend.site.csi.reader import read_packets as read_packets
    from protoblend.site.encoder import Encoder as Encoder
    from protoblend.site.encoder import create_encoder as create_encoder
    from protoblend.site.errors import AuthenticationError as AuthenticationError
    from protoblend.site.errors import BlendExpiredError as BlendExpiredError
    from protoblend.site.errors import ClusterUnavailableError as ClusterUnavailableError
    from protoblend.site.errors import RequestRefusedError as RequestRefusedError
    from protoblend.site.errors import SiteError as SiteError
    from protoblend.site.errors import StateError as StateError
    from protoblend.site.joining import JoinToken as JoinToken
    from protoblend.site.model import SiteModel as SiteModel
    from protoblend.site.site import Site as Site
else:
    _EXPORTS_BY_MODULE = {
        "aggregation": ["aggregate"],
        "protocol.blends": ["Blend"],
        "protocol.messages": ["CurrentRound", "Receipt"],
        "protocol.uploads": ["Upload"],
        "site.client.blocking": ["SiteClient"],
        "site.client.asynchronous": ["AsyncSiteClient", "create_upload"],
        "site.csi.extractor": ["CsiExtractor"],
        "site.csi.reader": ["read_packets"],
        "site.encoder": ["Encoder", "create_encoder"],
        "site.errors": [
            "AuthenticationError",
            "BlendExpiredError",
            "ClusterUnavailableError",
            "RequestRefusedError",
            "SiteError",
            "StateError",
        ],
        "site.joining": ["JoinToken"],
        "site.model": ["SiteModel"],
        "site.client.outcomes": ["Acknowledged", "Discarded", "RoundResult"],
        "site.site": ["Site"],
        "site.client.tls": ["create_ssl_context"],
        "site.client.transport": ["Attempt"],
    }
    _MODULES = {name: module for module, names in _EXPORTS_BY_MODULE.items() for name in names}
    # The package `protoblend-site` has no kernel.
    if not importlib.util.find_spec(f"{__name__}.aggregation"):
        del _MODULES["aggregate"]
    __all__ = sorted(_MODULES)

    def __getattr__(name):
        if name not in _MODULES:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(importlib.import_module(f"{__name__}.{_MODULES[name]}"), name)

    def __dir__():
        return __all__
