"""Structured logs: one JSON object a line, on standard error."""

import asyncio
import datetime
import logging
from typing import Any

import msgspec


class _JsonFormatter(logging.Formatter):
    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.datetime.fromtimestamp(record.created, datetime.UTC),
            "level": record.levelname.lower(),
            "node": self._node_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(fields).decode()


def configure_logging(node_name: str, level: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonFormatter(node_name))
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    logging.getLogger("protoblend").setLevel(level.upper())
    # aiohttp logs the raw bytes of a malformed request, which can include a token.
    logging.getLogger("aiohttp.server").disabled = True


def log_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """aiofastnet reports a client that hangs up during a TLS handshake as an error."""
    if context["message"] != "SSL handshake failed":
        loop.default_exception_handler(context)
