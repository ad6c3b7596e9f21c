-- Lists what the app has made, as lines of backup.item, in words that are the same in every major version.
-- So it holds no printed expression: each version has its own way with those, and a load changes how they print.
SET LOCAL jit = off; SET LOCAL row_security = off; SET LOCAL lock_timeout = '1s';
SET LOCAL timezone = UTC; SET LOCAL datestyle = ISO; SET LOCAL intervalstyle = postgres;
SET LOCAL extra_float_digits = 3; SET LOCAL bytea_output = hex; SET LOCAL lc_monetary = 'C';

WITH spaces AS (
	SELECT oid FROM pg_namespace WHERE nspname !~ '^pg_|^information_schema$'
), relations AS (
	SELECT *, oid::regclass AS name FROM pg_class WHERE relowner = 'app'::regrole AND relnamespace IN (TABLE spaces)
), items (name, definition) AS (
	SELECT 'The schema ' || oid::regnamespace, '' FROM spaces
	UNION ALL SELECT format('The extension %I', extname), extnamespace::regnamespace::text FROM pg_extension WHERE oid >= 16384
	UNION ALL SELECT 'The database''s connection limit', datconnlimit::text FROM pg_database WHERE datname = current_database()
	UNION ALL SELECT 'The database''s comment', description FROM pg_shdescription JOIN pg_database d ON (classoid, objoid) = (d.tableoid, d.oid)
		WHERE datname = current_database() AND description <> 'default administrative connection database'
	UNION ALL SELECT 'The relation ' || name, format('kind %s, persistence %s, row security %s, forced %s, replica identity %s, parents %s', relkind, relpersistence,
		relrowsecurity, relforcerowsecurity, relreplident, ARRAY(SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = r.oid ORDER BY inhseqno)) FROM relations r
	UNION ALL SELECT 'The columns of ' || name, (SELECT string_agg(concat_ws(' ', quote_ident(attname), format_type(atttypid, atttypmod),
			CASE WHEN attcollation <> typcollation THEN 'COLLATE ' || attcollation::regcollation END, CASE WHEN attnotnull THEN 'NOT NULL' END,
			CASE WHEN attgenerated <> '' THEN 'GENERATED' WHEN atthasdef THEN 'DEFAULT' WHEN attidentity <> '' AND NOT relispartition THEN 'IDENTITY ' || attidentity::text END), ', ' ORDER BY attnum)
		FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = r.oid AND attnum > 0 AND NOT attisdropped) FROM relations r WHERE relkind NOT IN ('i', 'I', 'S')
	UNION ALL SELECT 'The index ' || name, format('unique %s, valid %s', indisunique, indisvalid) FROM pg_index JOIN relations ON oid = indexrelid
	UNION ALL SELECT 'The sequence ' || name, format('%s from %s by %s within %s and %s, cycle %s', seqtypid::regtype, seqstart, seqincrement, seqmin, seqmax, seqcycle)
		FROM pg_sequence JOIN relations ON oid = seqrelid
	UNION ALL SELECT format('The constraint %I on %s', conname, coalesce(nullif(conrelid, 0)::regclass::text, contypid::regtype::text)),
		format('kind %s, valid %s, deferrable %s, deferred %s', contype, convalidated, condeferrable, condeferred)
		FROM pg_constraint WHERE connamespace IN (TABLE spaces) AND contype <> 'n' AND conparentid = 0 AND (conrelid = 0 OR conrelid IN (SELECT oid FROM relations))
	UNION ALL SELECT format('The trigger %I on %s', tgname, name), format('%s, enabled %s', tgfoid::regprocedure, tgenabled)
		FROM pg_trigger JOIN relations r ON r.oid = tgrelid WHERE NOT tgisinternal
	UNION ALL SELECT format('The rule %I on %s', rulename, name), format('enabled %s', ev_enabled) FROM pg_rewrite JOIN relations r ON r.oid = ev_class
	UNION ALL SELECT format('The policy %I on %s', polname, name), format('command %s, permissive %s', polcmd, polpermissive) FROM pg_policy JOIN relations r ON r.oid = polrelid
	UNION ALL SELECT 'The function ' || oid::regprocedure, format('returns %s, volatility %s, strict %s, definer %s, body %s', prorettype::regtype, provolatile, proisstrict, prosecdef, md5(prosrc))
		FROM pg_proc WHERE proowner = 'app'::regrole AND pronamespace IN (TABLE spaces)
	-- A body is text, in which a bare name turns into a word that a later version reserves, as system_user did.
	UNION ALL SELECT 'The reserved words in the body of ' || p.oid::regprocedure, coalesce((SELECT string_agg(word, ', ' ORDER BY word COLLATE "C") FROM pg_get_keywords()
			WHERE catcode IN ('R', 'T') AND word IN (SELECT regexp_split_to_table(lower(prosrc), '[^a-z0-9_$."]+'))), '')
		FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE proowner = 'app'::regrole AND pronamespace IN (TABLE spaces) AND lanname IN ('sql', 'plpgsql')
	UNION ALL SELECT 'The enum ' || enumtypid::regtype, string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder)
		FROM pg_enum JOIN pg_type t ON t.oid = enumtypid WHERE typowner = 'app'::regrole AND typnamespace IN (TABLE spaces) GROUP BY enumtypid
)
SELECT json_build_object('Name', name, 'Definition', definition) FROM items;

-- One sum for each generated column, and one for all the others. The planner parses the functions in a table's indexes, which need the app's schemas.
WITH columns AS (
	SELECT c.oid::regclass AS relation, attname, CASE
		WHEN relkind = 'm' THEN format('The materialized view %s is refreshed, which gives other rows than it has now.', c.oid::regclass)
		WHEN attgenerated <> '' THEN format('The column %s.%I is computed again, which gives other values than it has now.', c.oid::regclass, attname)
		ELSE format('The table %s would have other rows than it has now.', c.oid::regclass) END AS change
	FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
	WHERE relowner = 'app'::regrole AND relkind IN ('r', 'm') AND relispopulated AND relpersistence <> 't' AND attnum > 0 AND NOT attisdropped
		AND has_table_privilege(c.oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE')
), sums AS (
	SELECT relation, format($$pg_catalog.json_build_object('Name', %L, 'Sum',
			pg_catalog.concat('#', pg_catalog.sum(pg_catalog.hashtextextended(pg_catalog.concat(ROW(%s)) COLLATE "C", 0))))$$,
		change, string_agg(quote_ident(attname), ', ' ORDER BY attname)) AS item FROM columns GROUP BY relation, change
)
SELECT statement FROM (
	SELECT 1, 'SET LOCAL search_path = ' || string_agg(oid::regnamespace::text, ', ' ORDER BY nspname <> 'public', nspname) FROM pg_namespace WHERE nspname !~ '^pg_'
	UNION ALL SELECT 2, format('SELECT pg_catalog.unnest(ARRAY[%s]) FROM ONLY %s', string_agg(item, ', '), relation) FROM sums GROUP BY relation
) statements (turn, statement) ORDER BY turn
\gexec
