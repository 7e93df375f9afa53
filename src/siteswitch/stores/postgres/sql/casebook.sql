-- Operations and findings. Each change has a number, by which the other site reads what is new.
-- Writers go side by side under a shared lock (-9), and take turns (-5) only to end. A reader takes both for an instant,
-- to learn a number up to which every change is visible.

CREATE SEQUENCE changes CACHE 1;

-- A random token for each write. A reader that finds its token again knows that no history before it was lost.
CREATE TABLE turns (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    token uuid NOT NULL DEFAULT gen_random_uuid()
);
INSERT INTO turns DEFAULT VALUES;

CREATE TABLE operations (
    id bytea PRIMARY KEY,
    revision bigint NOT NULL,
    started double precision NOT NULL,
    packed bytea NOT NULL,
    change bigint NOT NULL,
    routine boolean NOT NULL DEFAULT false,
    position bigint NOT NULL DEFAULT 0
);
CREATE INDEX ON operations (position, started);
CREATE INDEX ON operations (position, started) WHERE NOT routine;
CREATE INDEX ON operations (change);

CREATE TABLE findings (
    key bytea,
    operation bytea,
    version bigint NOT NULL,
    stage integer NOT NULL,
    finding text NOT NULL,
    state text NOT NULL,
    packed bytea NOT NULL,
    change bigint NOT NULL,
    PRIMARY KEY (key, operation)
);
CREATE INDEX ON findings (operation, key);
CREATE INDEX ON findings (change);

CREATE TABLE counts (
    operation bytea,
    finding text,
    state text,
    lines bigint NOT NULL,
    PRIMARY KEY (operation, finding, state)
);

CREATE TYPE finding_line AS (
    key bytea, operation bytea, version bigint, stage integer, finding text, state text, packed bytea
);

CREATE FUNCTION take_turn() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    turn bigint;
BEGIN
    PERFORM pg_advisory_xact_lock_shared(21335, -9);
    PERFORM pg_advisory_xact_lock(21335, -5);
    INSERT INTO turns DEFAULT VALUES RETURNING id INTO turn;
    DELETE FROM turns WHERE id < turn - 100000;
END $$;

CREATE FUNCTION save(
    new_id bytea, new_revision bigint, new_started double precision, new_packed bytea, new_routine boolean DEFAULT false,
    new_position bigint DEFAULT 0
) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    PERFORM take_turn();
    INSERT INTO operations AS o
    VALUES (new_id, new_revision, new_started, new_packed, nextval('changes'), new_routine, new_position)
    ON CONFLICT (id) DO UPDATE
    SET revision = new_revision, started = new_started, packed = new_packed, change = excluded.change,
        routine = new_routine, position = greatest(o.position, new_position)
    WHERE o.revision < new_revision;
    RETURN FOUND;
END $$;

-- No two of the lines may have one key and operation.
CREATE FUNCTION record_lines(new_lines finding_line[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    tallies counts[];
BEGIN
    PERFORM pg_advisory_xact_lock_shared(21335, -9);
    WITH changed AS (
        INSERT INTO findings AS f
        SELECT *, nextval('changes') FROM (SELECT * FROM unnest(new_lines) ORDER BY key, operation) in_order_of_locks
        ON CONFLICT (key, operation) DO UPDATE SET (version, stage, finding, state, packed, change) =
            (excluded.version, excluded.stage, excluded.finding, excluded.state, excluded.packed, excluded.change)
        WHERE (f.version, f.stage) < (excluded.version, excluded.stage)
        RETURNING operation, finding, state, old.finding AS old_finding, old.state AS old_state
    )
    SELECT ARRAY(
        SELECT (operation, finding, state, sum(step))::counts FROM (
            SELECT operation, finding, state, 1 AS step FROM changed
            UNION ALL
            SELECT operation, old_finding, old_state, -1 FROM changed WHERE old_state IS NOT NULL) steps
        GROUP BY operation, finding, state)
    INTO tallies;
    PERFORM take_turn();
    INSERT INTO counts AS c SELECT * FROM unnest(tallies)
    ON CONFLICT (operation, finding, state) DO UPDATE SET lines = c.lines + excluded.lines;
END $$;

-- Each line is a key and an operation, in base64, and a rank. One that has moved on since stays.
CREATE FUNCTION forget_lines(old_lines jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    l jsonb;
    gone findings;
BEGIN
    PERFORM pg_advisory_xact_lock(21335, -9);
    PERFORM take_turn();
    FOR l IN SELECT jsonb_array_elements(old_lines) LOOP
        DELETE FROM findings WHERE (key, operation) = (decode(l->>0, 'base64'), decode(l->>1, 'base64'))
            AND (version, stage) <= ((l->2)::bigint, (l->3)::integer)
        RETURNING * INTO gone;
        UPDATE counts SET lines = lines - 1 WHERE (operation, finding, state) = (gone.operation, gone.finding, gone.state);
    END LOOP;
END $$;

-- The locks end with their block, so a caller that is slow to take the answer holds up no writer.
CREATE FUNCTION changes_since(
    seen_turn bigint, seen_token text, seen_change bigint, most integer,
    OUT turn bigint, OUT turn_token text, OUT last_change bigint, OUT new_operations bytea[], OUT new_findings bytea[]
) LANGUAGE plpgsql AS $$
DECLARE
    visible bigint;
BEGIN
    BEGIN
        PERFORM pg_advisory_xact_lock(21335, -9), pg_advisory_xact_lock(21335, -5);
        visible := greatest((SELECT max(change) FROM operations), (SELECT max(change) FROM findings));
        RAISE no_data_found;
    EXCEPTION WHEN no_data_found THEN
    END;
    SELECT * INTO turn, turn_token, last_change, new_operations, new_findings
    FROM changes_through(visible, seen_turn, seen_token, seen_change, most);
END $$;

-- Being stable, it reads everything in one snapshot.
CREATE FUNCTION changes_through(
    visible bigint, seen_turn bigint, seen_token text, seen_change bigint, most integer,
    OUT turn bigint, OUT turn_token text, OUT last_change bigint, OUT new_operations bytea[], OUT new_findings bytea[]
) LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM turns WHERE id = seen_turn AND token::text = seen_token) THEN
        seen_change := 0;
    END IF;
    SELECT id, token INTO turn, turn_token FROM turns ORDER BY id DESC LIMIT 1;
    SELECT coalesce(max(change), seen_change),
           coalesce(array_agg(packed) FILTER (WHERE is_operation), '{}'),
           coalesce(array_agg(packed) FILTER (WHERE NOT is_operation), '{}')
    INTO last_change, new_operations, new_findings
    FROM ((SELECT change, packed, true AS is_operation FROM operations WHERE change > seen_change AND change <= visible
           ORDER BY change LIMIT most)
          UNION ALL
          (SELECT change, packed, false FROM findings WHERE change > seen_change AND change <= visible
           ORDER BY change LIMIT most)
          ORDER BY change LIMIT most) page;
END $$;
