# The application's cache fences itself

## The problem

An application behind the gateway talks to its cache directly. A cache that restarts from a snapshot has entries that the application has evicted since, deleted pages among them, and the gateway is not on the path of a hit.

0.6.1 looked at a marker twice a second and at each of the balancer's probes. That left three gaps.

- Hits went on between the restart and the next look.
- A probe gave the cache 0.25 s, and passed if it took longer. Its test excused a slow probe, so on a busy machine it checked nothing.
- The marker named only the era. A snapshot of the same era was never emptied at all.

## The options

| Option | Result |
| --- | --- |
| Look more often, or fail a slow probe | The gap shrinks and stays. A failed probe also takes a whole site out for a dead cache. |
| Ask for `save ""` | A file that is already there still loads. The test restarts a server with that setting, and the old entry is back. |
| Pass the cache's traffic through the gateway | It closes the gap, but puts a Python process before every hit. Not built. |
| Have the application's user `off` in the server's file, and let the gateway turn it on | It closes the gap, if every operator edits that file rightly. |
| **Let the gateway make the user** | It closes the gap, and the server's file needs nothing: a user that `ACL SETUSER` made is gone after a restart, and is not replicated. |

## The design

The marker names the server's `run_id` as well as the era. The gateway empties the cache unless the marker is right, and then makes the user `siteswitch-dbN`.
A script may not call `ACL`, and `MULTI` would make the user even if the script had failed. So the two calls go one after the other, on one connection that is never opened again. A restart between them fails the second.

The first version also removed the probe's call to the cache. A review showed that this left an application that keeps its old login, or a managed server that makes no users, worse off than in 0.6.1. So the probe stays for those, and its test now counts only quick probes, and demands five.

## What it cannot do

The fence holds only for clients that log in as that user. The gateway reads `CLIENT LIST`, and `check` names any other, and a server that lets no user be made. For those, the cache is emptied at the next probe, or within half a second of answering.
`ACL SAVE` and `CONFIG REWRITE` would save the user, and nothing notices that.

`tests/gateway/test_fenced_cache.py` kills a real server, and reads as the application while no gateway acts at all.
