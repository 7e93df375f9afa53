"""The tests run in two pools, each on cores of its own.

Labs mostly wait, and have limits under a second. The simulator and the model have no such limits, and never wait.
"""
