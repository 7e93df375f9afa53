CREATE TABLE waived (kind text, name text, PRIMARY KEY (kind, name));
