"""An adopted bucket's objects, and the record of which keys they have stood for."""
