"""Records, messages and decisions. Nothing here touches a socket, a disk or a clock."""
