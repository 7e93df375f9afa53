CREATE TABLE patterns (pattern text PRIMARY KEY);
CREATE TABLE released (kind text PRIMARY KEY);
