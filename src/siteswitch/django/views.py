"""Serves stored files from the site itself."""

import mimetypes

from django.core import signing
from django.db import transaction
from django.http import FileResponse, Http404, HttpRequest

from siteswitch.django import signatures
from siteswitch.django.storage import Storage, usual_seconds


@transaction.non_atomic_requests
def serve(request: HttpRequest, kind: str, name: str) -> FileResponse:
    try:
        signatures.check(request.GET, kind, name, usual_seconds(kind))
        file, headers = Storage(kind).fetch(name)
    except (FileNotFoundError, signing.BadSignature) as error:
        raise Http404 from error
    content_type = mimetypes.guess_type(name)[0] or "application/octet-stream"
    response = FileResponse(file, content_type=content_type, filename=name)
    for header, value in headers.items():
        response[header] = value.encode().decode("latin-1")  # The same bytes as the bucket sent.
    # Users' files come from the site's own origin, so they must not run as its pages.
    response["Content-Security-Policy"] = "sandbox"
    response["X-Content-Type-Options"] = "nosniff"
    return response
