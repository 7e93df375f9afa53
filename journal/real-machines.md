# What only separate machines showed

Ten virtual machines: four for each site, one for the witness and one for the clients, with 80 ms between places and
1,000 Mbit/s between the sites. The lab was started with `lab join`, with one node of each store in a site.

## Power cuts

A cut kills every process and drops unsynced writes. Under 1,000 writes a second, a fifth of them idempotent, we cut the
witness; then the writing site; then both sites at once; then the writing site again, failing over this time.

| Cut | Longest gap between acknowledged writes |
| --- | --- |
| The witness's keeper | under 0.3 s |
| The writing site, started again after 3 s | 5.9 s |
| Both sites, started again after 6 to 8 s | 12.0 s |
| The writing site, with a failover once `status` called it unreachable | 3.3 s |

The checker passed every promise over 143,940 acknowledged writes and 7,750 deletes. The report had 108 keys and no false
alarm. This was one run.

## The standby away for 15 minutes

At 2,000 writes a second the writer carried on, and no harness process at its site passed 115 MiB. Then the standby came
back, and **stopped the writer**.

Its web processes asked the keepers for leases. A lease carries every delete that the site's stores may lack, by then
about 90,000. Building one took longer than the holder would wait, so each asked again, and both of the keepers that the
writer depended on did nothing else. No drill had shown it, since none kept a site away for more than a minute.

A keeper now remembers 3,000 deletes. A holder that has missed more is told to wait for its own stores, which it had to
do anyway. We had bounded the keeper's memory and taken that for bounding its work.

The same run showed rows and content catching up at only about twice the rate of the writes. A lane waited for the
store's own replication as long as that made any progress at all. What is over a minute old is now copied at once.

The second run, with both changes, acknowledged 2.29 million writes with no gap over half a second. With the load still
on, rows caught up 166 s after the standby's return, content after 196 s and files after 241 s. No harness process passed
200 MiB. The checker found no offence, and called the first promise inconclusive since the writer never moved.
