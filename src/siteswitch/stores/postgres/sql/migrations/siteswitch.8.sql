CREATE INDEX ON losses (key) WHERE origin = version AND NOT released;
