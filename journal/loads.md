# The rough and heavy loads

The standard load has one size of page and of file, and no lag. Under it a switch and a repair were quick, and under real traffic neither finished. So the benchmarks and drills
take `--load rough` and `--load heavy`, as [docs/drills.md](../docs/development/drills.md#benchmarks) defines them.

| Choice | Why |
| --- | --- |
| A body names its size as well as its write and key. | Any answer can still be rebuilt and compared byte for byte, by any process, with no record to look up. |
| Each page spells one pool of prose in an alphabet of its own, and each file is its own noise. | Bodies had been slices of a 256 KB pool. A copier that compresses batches would have sent that pool once, and the link's figures would have been fiction. |
| The spread is 0.8 in the rough load and 1.3 in the heavy one. | The design gives medians and largest sizes. At 1.3 the means are 28 KB and 700 KB, and about one page in 25,000 reaches 2 MiB. |
| A conditional edit reads its key first. | A client has seen few of the keys, so most of its conditions would otherwise fail. |
| Arrivals stay evenly spaced. | A pause is measured as a gap between acknowledgements. Even so, the heavy load has only 8 files a second, so read a pause beside `gap_with_no_switch`. |
| `emergency` keeps these loads on during the repair, on other keys. | On the same keys, the load would do the repair's work. |

The link already counted its bytes. The benchmarks now sample those counts four times a second, and set them against the bytes that clients had acknowledged.

Before the new transfer path, on a shared machine at load averages of 14 to 27, `large-files` left the standby 10.7 s behind, and `lagging-rejoin` took 111 s to repair 250 keys.
