CREATE SEQUENCE steady_ms;
CREATE SEQUENCE wall_ms;
SELECT setval('steady_ms', (1000 * extract(epoch FROM greatest(now(), max(added))))::bigint) FROM requests;
ALTER TABLE requests ALTER added SET DEFAULT to_timestamp(coalesce(pg_sequence_last_value('steady_ms'), 0) / 1000.0);
ALTER TABLE refusals ALTER added SET DEFAULT to_timestamp(coalesce(pg_sequence_last_value('steady_ms'), 0) / 1000.0);
CREATE INDEX ON losses (version) WHERE NOT released;
