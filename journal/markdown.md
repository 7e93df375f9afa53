# Rendering Markdown

## The problem

Every page write renders its text, 2,000 times a second, in a process that must also renew its read lease every few
hundred milliseconds. Text may be 2 MiB and hostile. So the renderer has to be quick on a normal page, bounded on the
worst one, and let go of the GIL while it works.

## What we measured

CPU time for one 2 KB page, and the worst of 18 patterns of 2 MiB that are known to trouble Markdown parsers. These are
single runs on a shared 32-core machine.

| Library | 2 KB page | Worst pattern | Peak memory | Longest stall of another thread |
| --- | --- | --- | --- | --- |
| pyromark 0.10 (pulldown-cmark) | 0.025 ms | 0.44 s | 220 MB | 2 ms |
| comrak 0.0.16 | 0.075 ms | 1.1 s | 570 MB | 600 ms |
| paka.cmark 3.0 (cmark) | 0.084 ms | 0.72 s | 405 MB | not measured |
| cmarkgfm 2025.10.22 (GitHub's cmark) | 0.085 ms | 2.6 s | 619 MB | 4 ms |
| markdown-it-py 4.4 | 4.3 ms | over 6 s on 9 patterns | | |
| mistune 3.4 | 4.7 ms | over 6 s on 10 patterns | | |

The two in pure Python would take about nine cores at peak load. comrak holds the GIL. paka.cmark had to be compiled on
install. cmarkgfm grew by 71 MB over 20,000 pages: its wrappers never free their result.

## The wrong choice

We took pyromark, which won every column. It does not sanitize, so we added two rules of our own.

Then we fuzzed for time, with texts that repeat two random fragments. Deep nesting followed by many short lines was
quadratic, and we put a guard in front of that. The next run found another, and an innocent one: a link title that is
never closed, in a long paragraph. It took 1.5 s at 50 KB and 5.9 s at 100 KB, so about 40 minutes at 2 MiB. A list of known
patterns says little about the unknown ones.

## The choice

cmarkgfm. The same fuzzer ran about 45,000 texts of up to 200 KB through it, and the slowest took 0.18 s. Its default mode
already removes raw HTML and dangerous addresses, so safety no longer rests on our own code.

It has two costs. To stop the leak we call its C function directly and free the result, so its version is pinned and a
test watches memory. And pages have no tables, because the binding offers no way to free the tree that extensions need.

Texts over 8 KiB are rendered on one background thread, so only one can be at its peak memory at a time. Two MiB of `>`
gives 54 MB of HTML, so HTML over 12 MiB is replaced by the text as it was typed.
