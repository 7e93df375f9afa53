CREATE TABLE stamps (version bigint PRIMARY KEY, record bytea NOT NULL);
