DROP FUNCTION IF EXISTS change_table(text, regclass, text, text[], jsonb[], jsonb, boolean), likely_path_of,
    search_path_of(regclass);
