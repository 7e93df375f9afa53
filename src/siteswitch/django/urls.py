"""Where stored files are served. Include it under a path of your choice."""

from django.urls import path

from siteswitch.django.views import serve

urlpatterns = [path("<str:kind>/<path:name>", serve, name="siteswitch-file")]
