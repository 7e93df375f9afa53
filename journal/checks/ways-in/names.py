"""Gives a lab's nodes and stores host names, and lets a lost site's names hang. It needs a C compiler.

A preloaded `getaddrinfo` answers for `h-127-0-0-1.SITE.test`, so no name server is asked.
"""

import os
import re
import subprocess
import sys

import trustme

from siteswitch_lab import configs

_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    int (*real)(const char *, const char *, const struct addrinfo *, struct addrinfo **);
    int a, b, c, d;
    char zone[16], text[4096];
    real = dlsym(RTLD_NEXT, "getaddrinfo");
    if (!name || sscanf(name, "h-%d-%d-%d-%d.%15[a-z].test", &a, &b, &c, &d, zone) != 5)
        return real(name, port, hints, found);
    if (hints && hints->ai_flags & AI_NUMERICHOST)
        return EAI_NONAME;
    snprintf(text, sizeof text, "%s/down-%s", FOLDER, zone);
    if (!access(text, F_OK)) {
        sleep(10);
        return EAI_AGAIN;
    }
    snprintf(text, sizeof text, "%d.%d.%d.%d", a, b, c, d);
    return real(text, port, hints, found);
}
"""


def _named(value, zone):
    if isinstance(value, dict):
        return {key: item if key in ("url", "http", "content") else _named(item, zone) for key, item in value.items()}
    if isinstance(value, list):
        return [_named(item, zone) for item in value]
    return re.sub(r"\b(127)\.(\d+)\.(\d+)\.(\d+)(?=:)", rf"h-\1-\2-\3-\4.{zone}.test", value)


def use(folder):
    """Call it before the lab starts. It starts this program again, with the library loaded."""
    if os.environ.get("LD_PRELOAD") != str(library := folder / "names.so"):
        command = ["cc", "-shared", "-fPIC", f'-DFOLDER="{folder}"', "-x", "c", "-", "-o", str(library), "-ldl"]
        subprocess.run(command, input=_SOURCE, text=True, check=True)
        os.execve(sys.executable, [sys.executable, *sys.argv], os.environ | {"LD_PRELOAD": str(library)})
    plain, issue = configs._config, trustme.CA.issue_cert

    def with_names(lab, home, reader=None):
        table = plain(lab, home, reader)
        places = {place: _named(own, place) for place, own in table["places"].items()}
        for site in lab.plan.sites if lab.plan.options.replication == "stores" else ():
            if site != home:  # PostgreSQL subscribes with that URL, and lacks the library.
                places[site]["rows"] = table["places"][site]["rows"]
        return table | {"private_network": True, "places": places}

    configs._config = with_names
    trustme.CA.issue_cert = lambda it, *hosts, **more: issue(it, *hosts, "*.east.test", "*.west.test", **more)
