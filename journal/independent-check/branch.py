"""The bank as a Django site, set up as docs/django.md says: gunicorn branch:application

It takes the same orders as bank.py, and also keeps files and caches looks.
"""

import json
import os
import time

import django
from django.conf import settings
from django.core.cache import cache
from django.core.files.base import ContentFile
from django.core.files.storage import default_storage
from django.core.wsgi import get_wsgi_application
from django.db import models, transaction
from django.http import HttpResponse, JsonResponse
from django.urls import path
from psycopg.conninfo import conninfo_to_dict

address = conninfo_to_dict(os.environ["DATABASE_URL"])
limits = {"target_session_attrs": "primary", "connect_timeout": 3, "options": "-c lock_timeout=3s"}
database = {"ENGINE": "siteswitch.django.postgresql", "NAME": address.pop("dbname"), "CONN_HEALTH_CHECKS": True}
database |= {"OPTIONS": address | limits | {"user": "bank"}, "ATOMIC_REQUESTS": True, "CONN_MAX_AGE": 600}
settings.configure(
    SECRET_KEY=os.environ["PGPASSWORD"],
    ALLOWED_HOSTS=["*"],
    ROOT_URLCONF=__name__,
    MIDDLEWARE=["siteswitch.django.middleware.GuardMiddleware"],
    DATABASES={"default": database},
    CACHES={"default": {"BACKEND": "siteswitch.django.cache.RedisCache", "LOCATION": os.environ["REDIS_URL"]}},
    STORAGES={"default": {"BACKEND": "siteswitch.django.storage.Storage", "OPTIONS": {"kind": "media"}}},
    LOGGING={"version": 1, "handlers": {"log": {"class": "logging.StreamHandler"}}, "root": {"handlers": ["log"]}},
    SITESWITCH_CONFIG=os.environ["SITESWITCH_CONFIG"],
    SITESWITCH_SITE=os.environ["SITESWITCH_SITE"],
)
django.setup()


class Row(models.Model):
    id = models.TextField(primary_key=True)
    book = models.TextField()
    stamp = models.BigIntegerField()
    value = models.BigIntegerField(db_default=0)

    class Meta:
        abstract = True
        app_label = "bank"


class Accounts(Row):
    pass


class Notes(Row):
    pass


class Receipts(Row):
    account = models.TextField(null=True)


def transact(request):
    plan = json.loads(request.body)
    marks = {"book": plan["book"], "stamp": plan["number"]}
    for name, amount in sorted(plan["moves"].items()):
        Accounts.objects.get_or_create(id=name, defaults=marks | {"value": 0})
        Accounts.objects.filter(id=name).update(value=models.F("value") + amount, **marks)
    Notes.objects.bulk_create(Notes(id=name, **marks) for name in plan["adds"])
    with transaction.atomic():  # A savepoint that is rolled back must leave no trace.
        Receipts.objects.filter(id=f"{plan['book']}/receipt-{plan['number'] - 20}").delete()
        Notes.objects.filter(id__in=plan["adds"]).update(stamp=0)
        transaction.set_rollback(True)
    found = Notes.objects.filter(id__in=plan["edits"]).update(**marks)
    found += Notes.objects.filter(id__in=plan["deletes"]).delete()[0]
    if found != len(plan["edits"] + plan["deletes"]):
        transaction.set_rollback(True)
        return HttpResponse(status=409)
    receipt = Receipts.objects.create(id=plan["receipt"], account=min(plan["moves"], default=None), **marks)
    return JsonResponse({"serial": receipt.value})


def look(request):
    asked = json.loads(request.body)

    def read():
        tables = {"notes": [Notes], "receipts": [Receipts]}.get(asked["cached"], [Accounts, Notes, Receipts])
        wanted = {"book": asked["book"]} | ({"id": asked["only"]} if asked["only"] else {})
        first, *others = (table.objects.filter(**wanted).values_list("id", "stamp", "value") for table in tables)
        rows = {name: [stamp, value] for name, stamp, value in first.union(*others, all=True)}
        return {"rows": rows, "made": time.monotonic()}

    return JsonResponse(cache.get_or_set("{book}:{only}:{cached}".format(**asked), read) if asked["cached"] else read())


def file(request):
    asked = json.loads(request.body)
    if request.method == "POST":
        return JsonResponse({"saved_as": default_storage.save(asked["name"], ContentFile(asked["text"].encode()))})
    if request.method == "DELETE":
        default_storage.delete(asked["name"])
        return JsonResponse({})
    try:
        with default_storage.open(asked["name"]) as opened:
            return JsonResponse({"text": opened.read().decode()})
    except FileNotFoundError:
        return HttpResponse(status=404)


urlpatterns = [path("transact", transact), path("look", look), path("file", file)]
application = get_wsgi_application()
