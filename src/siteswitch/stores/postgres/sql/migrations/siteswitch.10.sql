CREATE TABLE endings (version bigint PRIMARY KEY, state text, note text NOT NULL);
INSERT INTO endings SELECT version, NULL, '' FROM losses WHERE released;
