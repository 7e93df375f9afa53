"""The log of every HTTP server here. A parser's error quotes the request, whose headers and URL hold credentials."""

import logging

from aiohttp.http import HttpProcessingError

request_log = logging.getLogger(__name__)


def _without_the_request(record: logging.LogRecord) -> bool:
    if record.exc_info and isinstance(error := record.exc_info[1], HttpProcessingError):
        record.msg, record.exc_info = f"{record.msg}: it is malformed ({type(error).__name__})", None
    return True


request_log.addFilter(_without_the_request)
