-- The rights that the harness's role lacks, and what grants each. A superuser has them all.
-- $1 says whether rows replicate by a subscription.
SELECT format('The user %s cannot %s.', current_user, purpose),
       format('As a superuser, run %s.', format(granting, current_user))
FROM pg_roles, LATERAL (
    VALUES (NOT $1 OR rolsuper OR rolreplication, 'send rows to the other site', 'ALTER ROLE %I REPLICATION'),
           (rolsuper OR rolbypassrls, 'copy rows that a policy hides', 'ALTER ROLE %I BYPASSRLS'),
           (has_database_privilege(current_database(), 'CREATE'), 'create its schemas',
            format('GRANT CREATE ON DATABASE %I TO %%I', replace(current_database(), '%', '%%'))),
           (NOT $1 OR pg_has_role('pg_create_subscription', 'USAGE'), 'subscribe to the other site',
            'GRANT pg_create_subscription TO %I'),
           (pg_has_role('pg_monitor', 'USAGE'), 'see who holds up a move', 'GRANT pg_monitor TO %I'),
           (pg_has_role('pg_signal_backend', 'USAGE'), 'end a session that holds up a move', 'GRANT pg_signal_backend TO %I'),
           (NOT $1 OR has_column_privilege('pg_subscription', 'subconninfo', 'SELECT'),
            'follow the other site to a new address', 'GRANT SELECT ON pg_subscription TO %I'),
           (NOT $1 OR has_table_privilege('pg_replication_origin_status', 'SELECT'), 'see how far rows have arrived',
            'GRANT SELECT ON pg_replication_origin_status TO %I'),
           (NOT $1 OR has_function_privilege('pg_show_replication_origin_status()', 'EXECUTE'),
            'ask how far rows have arrived', 'GRANT EXECUTE ON FUNCTION pg_show_replication_origin_status TO %I')
    UNION ALL
    SELECT has_parameter_privilege(name, 'SET'), 'set ' || name, format('GRANT SET ON PARAMETER %s TO %%I', name)
    FROM unnest('{session_replication_role, deadlock_timeout, siteswitch.committing, siteswitch.fitting,
                  siteswitch.recording, siteswitch.whole}'::text[]) name
) AS rights (held, purpose, granting)
WHERE rolname = current_user AND NOT held
