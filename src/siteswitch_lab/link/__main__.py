"""`python -m siteswitch_lab.link FOLDER`, run in the lab's `run` folder."""

import sys

import uvloop

from siteswitch_lab.folder import Folder
from siteswitch_lab.link.network import Network

uvloop.run(Network(Folder(sys.argv[1])).serve())
