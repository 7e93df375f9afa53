DROP FUNCTION IF EXISTS replay, replay_unchecked, broken_constraint;
DROP VIEW IF EXISTS foreign_keys;
