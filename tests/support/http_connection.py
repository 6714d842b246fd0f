"""Runs a front end's HTTP connection without a socket."""

from protoblend.serving.http.client_limits import ClientLimits
from protoblend.serving.http.connection import HttpConnection


class RecordingTransport:
    def __init__(self):
        self.output = b""
        self.is_closed = self.is_reading_paused = False

    def write(self, data):
        self.output += data

    def get_extra_info(self, name):
        return None

    def is_closing(self):
        return self.is_closed

    def close(self):
        self.is_closed = True

    abort = close

    def pause_reading(self):
        self.is_reading_paused = True

    def resume_reading(self):
        self.is_reading_paused = False


def open_connection(handle_request, limits=None):
    """Return the connection and its transport."""
    connection, transport = (
        HttpConnection(handle_request, {}, limits or ClientLimits(1000)),
        RecordingTransport(),
    )
    connection.connection_made(transport)
    return connection, transport
