# Who gives a new deployment its first watermark

**Problem.** A database with no watermark is either new or emptied. Only the journal tells them apart: it is new while the journal has no intent.
The auditors gave the first watermark, so an intent that came before them [stopped the deployment for good](bugs/late-auditors-stop-a-new-deployment.md).

| Option | Result |
| --- | --- |
| Give it as the first epoch opens | Tried first. The lab's case held, but four simulated tests failed. We suspected the watermark, wrongly: the simulator's stores begin with one, so the change wrote nothing there. It only added a call to the other site, which shifted all later timing. |
| Refuse intents until the auditors have reported | Not tried. Every first write would wait for them, even on stores that were bulk loaded. |
| Take two databases with no watermark for new ones | Not tried. Two emptied databases would be served as an empty site. |
| Give it before the first intent, unless the journal already shows one | Chosen. The step sits just before the event that it must precede, and an ordinary start makes no further call. |
