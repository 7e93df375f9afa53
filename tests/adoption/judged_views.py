"""Lorewiki's requests, on the example's models.

Each edit changes two rows, and a delete cascades. A page is served only as its two rows agree, so the judge sees part
of a transaction as a wrong body.
"""

import json
import time

from django.core.cache import cache
from django.db import IntegrityError, connection, transaction
from django.db.models import BigIntegerField, Func, OuterRef, Subquery, Value
from django.http import Http404, HttpResponse, JsonResponse
from django.urls import path
from django.utils.html import escape
from wiki.models import Edit, Page

from siteswitch.django import guard
from siteswitch.guard import Payload, epoch_of, show_version

VERSION = Func(
    Value("table:wiki_page"), "title", function="siteswitch_tables.head_version", output_field=BigIntegerField()
)
SUMMARY = Subquery(Edit.objects.filter(page=OuterRef("title")).order_by("-id").values("summary")[:1])


def summary_of(text):
    return text[:100]


def stamped(response, version):
    response["ETag"], response["Lorewiki-Epoch"] = f'"{show_version(version)}"', epoch_of(version)
    return response


@transaction.non_atomic_requests
def page(request, title):
    if request.method == "GET":
        return read_page(request, title)
    response = HttpResponse()
    try:
        with transaction.atomic():
            if request.method == "PUT":
                text = json.loads(request.body)["text"]
                edited, _ = Page.objects.update_or_create(title=title, defaults={"text": text})
                response["Serial"] = edited.edits.create(summary=summary_of(text)).id
            elif doomed := Page.objects.select_for_update().filter(title=title).first():
                doomed.delete()
            else:
                raise Http404
    except IntegrityError:
        return HttpResponse(status=409)
    return stamped(response, connection.last_version)  # The page's table sorts last.


def read_page(request, title):
    rows = Page.objects.filter(title=title).annotate(version=VERSION, summary=SUMMARY)
    load = rows.values_list("text", "version", "summary").first
    # Nothing here evicts an entry, so only the integration keeps the standby's cache from serving a deleted page.
    found = load() if guard().writable() else cache.get_or_set(title, load, timeout=2)
    if not found:
        raise Http404
    text, version, summary = found
    html = f"<pre>{escape(text)}</pre>" if summary == summary_of(text) else f"Its last edit is {escape(summary)}."
    fields = {"title": title, "version": show_version(version), "text": text, "html": html, "media": []}
    response = JsonResponse(fields) if "json" in request.headers["Accept"] else HttpResponse(html)
    response["Cached-At"] = cache.get_or_set(f"made:{title}", time.monotonic, timeout=600)
    return stamped(response, version)


@transaction.non_atomic_requests
def media(request, name):
    """The judge overwrites files and needs their versions, and Django's storage API offers neither."""
    if request.method == "GET":
        found = guard().get("media", name)
        return stamped(HttpResponse(found.body.read()), found.version)
    if request.method == "PUT":
        return stamped(HttpResponse(), guard().put("media", name, body=Payload(request.body)).version)
    return stamped(HttpResponse(), guard().delete("media", name).version)


urlpatterns = [path("pages/<title>", page), path("media/<name>", media)]
