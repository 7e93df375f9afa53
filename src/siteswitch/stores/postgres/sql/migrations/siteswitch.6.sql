CREATE TABLE sealing_keys (key bytea PRIMARY KEY);
