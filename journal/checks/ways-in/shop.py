"""The Django site of record.py, set up as docs/django.md says."""

# ruff: noqa: E402 - Django is set up before its modules are imported.
import json
import os

import django
from django.conf import settings

settings.configure(
    SECRET_KEY=os.environ["SECRET_KEY"],
    ALLOWED_HOSTS=["*"],
    ROOT_URLCONF=__name__,
    MIDDLEWARE=["siteswitch.django.middleware.GuardMiddleware"],
    DATABASES={
        "default": {
            "ENGINE": "siteswitch.django.postgresql",
            "NAME": os.environ["PGDATABASE"],
            "CONN_MAX_AGE": 600,
            "CONN_HEALTH_CHECKS": True,
        }
    },
    CACHES={"default": {"BACKEND": "siteswitch.django.cache.RedisCache", "LOCATION": os.environ["REDIS_URL"]}},
    STORAGES={"default": {"BACKEND": "siteswitch.django.storage.Storage", "OPTIONS": {"kind": "media"}}},
    SITESWITCH_CONFIG=os.environ["SITESWITCH_CONFIG"],
    SITESWITCH_SITE=os.environ["SITESWITCH_SITE"],
    DATA_UPLOAD_MAX_MEMORY_SIZE=None,
    LOGGING={
        "version": 1,
        "handlers": {"log": {"class": "logging.StreamHandler"}},
        "root": {"handlers": ["log"], "level": "ERROR"},
        "disable_existing_loggers": False,
    },
)
django.setup()

from django.core.cache import cache
from django.core.files.base import ContentFile
from django.core.files.storage import default_storage
from django.core.wsgi import get_wsgi_application
from django.db import connection, models
from django.http import HttpResponse, JsonResponse
from django.urls import include, path


class Document(models.Model):
    id = models.TextField(primary_key=True)
    file = models.TextField()

    class Meta:
        app_label, db_table, managed = "shop", "documents", False


def statements(request):
    """Runs the statements in the request's transaction, and gives the last one's rows."""
    with connection.cursor() as cursor:
        for text, values in json.loads(request.body):
            cursor.execute(text, values)
        return JsonResponse({"rows": cursor.fetchall() if cursor.description else []})


def document(request, id):
    if request.method == "PUT":
        Document.objects.create(id=id, file=default_storage.save(id, ContentFile(request.body)))
    elif request.method == "DELETE":
        Document.objects.filter(id=id).delete()
        default_storage.delete(id)
    else:
        if not (name := cache.get(id)):
            if not (found := Document.objects.filter(id=id).first()):
                return HttpResponse(status=404)
            cache.set(id, name := found.file)
        try:
            with default_storage.open(name) as opened:
                return HttpResponse(opened.read())
        except FileNotFoundError:
            return HttpResponse(status=410)
    return HttpResponse()


urlpatterns = [
    path("sql", statements),
    path("documents/<id>", document),
    path("files/", include("siteswitch.django.urls")),
]
application = get_wsgi_application()
