"""siteswitch for Django: a database backend, a middleware, a storage and a cache. docs/django.md describes them."""

from siteswitch.django.scope import guard, lists_files, reading

__all__ = ["guard", "lists_files", "reading"]
