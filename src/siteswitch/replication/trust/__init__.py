"""How far each store may be trusted: its state, its watermark, and the signs that it has gone backwards."""
