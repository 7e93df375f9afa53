ALTER TABLE removals DROP CONSTRAINT removals_pkey, ADD PRIMARY KEY (kind, token);
