"""`python -m siteswitch_lab.link FOLDER`, run in the lab's `run` folder."""

import resource
import sys

import uvloop

from siteswitch_lab.folder import Folder
from siteswitch_lab.link.network import Network

_, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
uvloop.run(Network(Folder(sys.argv[1])).serve())
