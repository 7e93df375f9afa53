-- A draft is a row that a migration has changed at the standby, before the writer's run. The tool's later steps may need
-- it, so it stays until the writer's row arrives, `adopt` runs or this site takes over. Meanwhile it is a gap.

CREATE FUNCTION keep_drafts() RETURNS void LANGUAGE plpgsql SECURITY DEFINER WITH SETTINGS AS $$
BEGIN
    PERFORM expect_owner();
    PERFORM pg_advisory_xact_lock(21335, -20);
    IF (SELECT writable FROM fence) THEN
        RAISE 'This site has become the writer. Run the migration again.';
    END IF;
    WITH done AS (DELETE FROM pending WHERE xid = pg_current_xact_id() AND what = 'changed' RETURNING kind, name)
    INSERT INTO unplaced
    SELECT DISTINCT kind, name, 'a migration has changed it here. Run that at the writer too, and then `adopt`', 'draft' FROM done
    ON CONFLICT (kind, name) DO UPDATE SET problem = excluded.problem, state = excluded.state WHERE unplaced.state = 'partial';
END $$;

-- Puts them back as their heads say, and returns how many there were.
CREATE FUNCTION drop_drafts(most integer) RETURNS integer LANGUAGE plpgsql WITH SETTINGS AS $$
DECLARE
    due unplaced[];
BEGIN
    IF NOT EXISTS (SELECT FROM unplaced WHERE state = 'draft') THEN
        RETURN 0;
    END IF;
    PERFORM pg_advisory_xact_lock(21335, -20);
    due := ARRAY(SELECT u FROM unplaced u WHERE state = 'draft' LIMIT most);
    PERFORM place(kind, array_agg(name)) FROM unnest(due) GROUP BY kind;
    RETURN cardinality(due);
END $$;
