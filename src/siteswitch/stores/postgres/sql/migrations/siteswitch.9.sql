CREATE TABLE originals (key bytea, version bigint, data bytea NOT NULL, PRIMARY KEY (key, version));
