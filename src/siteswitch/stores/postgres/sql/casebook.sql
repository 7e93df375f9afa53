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

-- Each write's finding. One that has `moved` to its key's shard stays here too, where release 0.3.0 reads them all.
CREATE TABLE records (
    key bytea,
    operation bytea,
    version bigint,
    stage integer NOT NULL,
    finding text NOT NULL,
    state text NOT NULL,
    packed bytea NOT NULL,
    change bigint NOT NULL,
    moved boolean NOT NULL DEFAULT false,
    PRIMARY KEY (key, operation, version)
);
CREATE INDEX ON records (change);
-- Findings are kept for good, and repairs read only those that are not settled yet.
CREATE INDEX ON records (key, operation) WHERE state IN ('open', 'conflict');
CREATE INDEX ON records (moved) WHERE state = 'conflict';

-- A report's line for a key: a copy of the foremost of its records.
CREATE TABLE findings (
    key bytea,
    operation bytea,
    version bigint NOT NULL,
    stage integer NOT NULL,
    finding text NOT NULL,
    state text NOT NULL,
    packed bytea NOT NULL,
    moved boolean NOT NULL DEFAULT false,
    PRIMARY KEY (key, operation)
);
CREATE INDEX ON findings (operation, key);
CREATE INDEX ON findings (key, operation) WHERE state IN ('open', 'conflict');

CREATE TABLE counts (
    operation bytea,
    finding text,
    state text,
    lines bigint NOT NULL,
    moved bigint NOT NULL DEFAULT 0,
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

-- See `foremost` in protocol/findings.py.
CREATE FUNCTION prominence(finding text, state text) RETURNS integer LANGUAGE sql IMMUTABLE
RETURN CASE WHEN state = 'open' THEN 3 WHEN state = 'conflict' THEN 2
            WHEN state = 'removed' AND finding IN ('lost', 'maybe_lost') THEN 0 ELSE 1 END;

-- Makes these lines follow their records, and ends the transaction's work. It needs the lines' locks.
CREATE FUNCTION show_foremost(changed finding_line[], tallies counts[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    WITH shown AS (
        UPDATE findings f SET (version, stage, finding, state, packed, moved) =
            (r.version, r.stage, r.finding, r.state, r.packed, r.moved)
        FROM (SELECT DISTINCT key, operation FROM unnest(changed)) c, LATERAL (
            SELECT * FROM records WHERE (key, operation) = (c.key, c.operation)
            ORDER BY prominence(finding, state) DESC, version DESC LIMIT 1) r,
            LATERAL (SELECT e FROM findings e WHERE (e.key, e.operation) = (c.key, c.operation) OFFSET 0) earlier (was)
        WHERE (f.key, f.operation) = (c.key, c.operation) AND (f.version, f.stage, f.moved) <> (r.version, r.stage, r.moved)
        RETURNING was, f AS is_now
    )
    SELECT tallies || ARRAY(
        SELECT ((was).operation, (was).finding, (was).state, -1, -(was).moved::integer)::counts FROM shown
        UNION ALL
        SELECT ((is_now).operation, (is_now).finding, (is_now).state, 1, (is_now).moved::integer)::counts FROM shown)
    INTO tallies;
    PERFORM take_turn();
    INSERT INTO counts AS c
    SELECT operation, finding, state, sum(lines), sum(moved) FROM unnest(tallies) GROUP BY operation, finding, state
    ON CONFLICT (operation, finding, state) DO UPDATE SET lines = c.lines + excluded.lines, moved = c.moved + excluded.moved;
END $$;

-- No two of them may have one key, operation and version. The first statement locks the lines that it does not add.
CREATE FUNCTION record_lines(new_lines finding_line[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    tallies counts[];
BEGIN
    PERFORM pg_advisory_xact_lock_shared(21335, -9);
    WITH added AS (
        INSERT INTO findings SELECT DISTINCT ON (key, operation) * FROM unnest(new_lines) ORDER BY key, operation
        ON CONFLICT (key, operation) DO UPDATE SET stage = 0 WHERE false
        RETURNING operation, finding, state
    )
    SELECT ARRAY(SELECT (operation, finding, state, count(*), 0)::counts FROM added GROUP BY operation, finding, state)
    INTO tallies;
    INSERT INTO records AS r SELECT *, nextval('changes') FROM unnest(new_lines)
    ON CONFLICT (key, operation, version) DO UPDATE SET (stage, finding, state, packed, change, moved) =
        (excluded.stage, excluded.finding, excluded.state, excluded.packed, excluded.change, false)
    WHERE r.stage < excluded.stage;
    -- If each has added a line of its own, as in most pages of a report, every line shows its only record already.
    IF (SELECT sum(lines) FROM unnest(tallies)) = cardinality(new_lines) THEN
        new_lines := '{}';
    END IF;
    PERFORM show_foremost(new_lines, tallies);
END $$;

-- Each is a key and an operation, in base64, and a rank. One that has moved on since is not forgotten.
CREATE FUNCTION forget_lines(old_lines jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    gone finding_line[] := ARRAY(
        SELECT (decode(l->>0, 'base64'), decode(l->>1, 'base64'), l->2, l->3, NULL, NULL, NULL)::finding_line
        FROM jsonb_array_elements(old_lines) l);
BEGIN
    PERFORM pg_advisory_xact_lock(21335, -9);
    UPDATE records r SET moved = true FROM unnest(gone) g
    WHERE (r.key, r.operation, r.version) = (g.key, g.operation, g.version) AND r.stage <= g.stage AND NOT r.moved;
    PERFORM show_foremost(gone, '{}');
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
        visible := greatest((SELECT max(change) FROM operations), (SELECT max(change) FROM records));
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
          (SELECT change, packed, false FROM records WHERE change > seen_change AND change <= visible
           ORDER BY change LIMIT most)
          ORDER BY change LIMIT most) page;
END $$;
