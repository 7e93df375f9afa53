# Run C: the whole data and load

**Question.** Does the brief's site, with 40 million pages, 400 million files, 2,000 edits and 400,000 reads a second, keep every promise through ten switches, a power cut and its repair? What is its worst bottleneck?
One full cell and forty thin ones have each passed. Neither shows what a full cell costs with 39 neighbours, nor a loss among keys that are seldom edited twice.

A front used up to 3.5 of its 4 cores in run A, and run B's neighbours cost about one more. So a front now has 6 cores, and a primary, which used 1.2 to 1.7, has 3.
