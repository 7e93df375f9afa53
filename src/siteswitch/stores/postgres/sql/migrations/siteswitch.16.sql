CREATE INDEX ON losses (key, version);
