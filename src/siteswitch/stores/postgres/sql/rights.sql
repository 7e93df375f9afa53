-- The rights that the harness's role lacks by the catalogs, and what grants each. A superuser has them all.
-- A managed service may grant one in a way of its own, so the last column is a statement to try, if there is one.
-- $1 says whether rows replicate by a subscription.
SELECT format('The user %s cannot %s.', current_user, purpose),
       format('%s a superuser, run %s.', CASE WHEN subscribing THEN 'Set replication.rows = "journal", or, as' ELSE 'As' END,
              format(granting, current_user)), trial
FROM pg_roles, LATERAL (
    VALUES (rolsuper OR rolbypassrls OR NOT EXISTS (
                SELECT FROM pg_class c JOIN pg_trigger ON (tgrelid, tgname) = (c.oid, 'siteswitch_insert')
                WHERE relrowsecurity AND relforcerowsecurity),
            false, 'copy rows that a policy hides', 'ALTER ROLE %I BYPASSRLS', NULL),
           (has_database_privilege(current_database(), 'CREATE'), false, 'create its schemas',
            format('GRANT CREATE ON DATABASE %I TO %%I', replace(current_database(), '%', '%%')), NULL),
           (pg_has_role('pg_monitor', 'USAGE'), false, 'see who holds up a move', 'GRANT pg_monitor TO %I', NULL),
           (pg_has_role('pg_signal_backend', 'USAGE'), false, 'end a session that holds up a move', 'GRANT pg_signal_backend TO %I', NULL),
           (has_parameter_privilege('session_replication_role', 'SET'), false, 'set session_replication_role',
            'GRANT SET ON PARAMETER session_replication_role TO %I', 'SET LOCAL session_replication_role = replica'),
           (rolsuper OR rolreplication, true, 'send rows to the other site', 'ALTER ROLE %I REPLICATION',
            'PERFORM pg_drop_replication_slot(''no such slot'')'),
           (pg_has_role('pg_create_subscription', 'USAGE'), true, 'subscribe to the other site', 'GRANT pg_create_subscription TO %I', NULL),
           (has_column_privilege('pg_subscription', 'subconninfo', 'SELECT'), true,
            'follow the other site to a new address', 'GRANT SELECT ON pg_subscription TO %I', NULL),
           (has_table_privilege('pg_replication_origin_status', 'SELECT'), true, 'see how far rows have arrived',
            'GRANT SELECT ON pg_replication_origin_status TO %I', NULL),
           (has_function_privilege('pg_show_replication_origin_status()', 'EXECUTE'), true,
            'ask how far rows have arrived', 'GRANT EXECUTE ON FUNCTION pg_show_replication_origin_status TO %I', NULL)
) AS rights (held, subscribing, purpose, granting, trial)
WHERE rolname = current_user AND NOT held AND ($1 OR NOT subscribing)
