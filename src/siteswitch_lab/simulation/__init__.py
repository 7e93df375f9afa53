"""The production harness on a simulated clock, network, disks and stores. A seed replays exactly."""
