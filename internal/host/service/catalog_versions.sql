-- One line for each row of the catalog that pg_dump reads as it is now, whatever its snapshot: through
-- the lookup of a name, a function that prints a definition, or one that prints a value. A line
-- changes with its row. It begins with t if the tables' rows depend on it and pg_dump's locks do not guard it.
WITH spaces AS (
	SELECT tableoid, oid, xmin FROM pg_namespace WHERE nspname !~ '^pg_(temp|toast)'
), relations AS (
	SELECT tableoid, xmin, * FROM pg_class WHERE oid >= 16384 AND relnamespace IN (SELECT oid FROM spaces)
), types AS (
	SELECT tableoid, xmin, * FROM pg_type WHERE oid >= 16384 AND typnamespace IN (SELECT oid FROM spaces)
), held AS ( -- by a column, or by another type
	SELECT atttypid AS oid FROM pg_attribute WHERE attrelid IN (SELECT oid FROM relations)
	UNION SELECT typbasetype FROM types UNION SELECT rngsubtype FROM pg_range
), stored AS (
	SELECT oid FROM held UNION SELECT typelem FROM pg_type JOIN held USING (oid) EXCEPT SELECT 0 -- which is an index's type
), named AS ( -- the catalogs whose names are printed for stored values
	SELECT unnest(catalogs::regclass[])::oid FROM (VALUES
		('regclass', '{pg_class}'), ('regtype', '{pg_type}'), ('regcollation', '{pg_collation}'),
		('regproc', '{pg_proc}'), ('regprocedure', '{pg_proc, pg_type}'),
		('regoper', '{pg_operator}'), ('regoperator', '{pg_operator, pg_type}'),
		('regconfig', '{pg_ts_config}'), ('regdictionary', '{pg_ts_dict}')
	) printed (type, catalogs) WHERE type::regtype::oid IN (TABLE stored)
), refreshed AS ( -- rewritten at each REFRESH, which changes no dump
	SELECT oid FROM relations WHERE relkind = 'm'
	UNION SELECT indexrelid FROM pg_index JOIN relations ON oid = indrelid WHERE relkind = 'm'
), others (catalog, oid, xmin, space) AS (
	SELECT tableoid, oid, xmin, typnamespace FROM types
	UNION ALL SELECT tableoid, oid, xmin, pronamespace FROM pg_proc
	UNION ALL SELECT tableoid, oid, xmin, oprnamespace FROM pg_operator
	UNION ALL SELECT tableoid, oid, xmin, opcnamespace FROM pg_opclass
	UNION ALL SELECT tableoid, oid, xmin, opfnamespace FROM pg_opfamily
	UNION ALL SELECT tableoid, oid, xmin, collnamespace FROM pg_collation
	UNION ALL SELECT tableoid, oid, xmin, cfgnamespace FROM pg_ts_config
	UNION ALL SELECT tableoid, oid, xmin, dictnamespace FROM pg_ts_dict
	UNION ALL SELECT tableoid, oid, xmin, connamespace FROM pg_constraint
	UNION ALL SELECT tableoid, oid, xmin, stxnamespace FROM pg_statistic_ext
), parts (catalog, oid, xmin, relation) AS (
	SELECT tableoid, indexrelid, xmin, indrelid FROM pg_index
	UNION ALL SELECT tableoid, oid, xmin, tgrelid FROM pg_trigger
	UNION ALL SELECT tableoid, oid, xmin, ev_class FROM pg_rewrite
)
SELECT true, tableoid, oid, xmin::text FROM spaces
UNION ALL SELECT enumtypid IN (TABLE stored), tableoid, oid, xmin::text FROM pg_enum WHERE enumtypid IN (SELECT oid FROM types)
UNION ALL SELECT reltype IN (TABLE stored) OR relkind = 'S' OR relkind IN ('i', 'I', 'v', 'c', 'f') AND tableoid IN (TABLE named), tableoid, oid,
	CASE WHEN oid IN (TABLE refreshed) THEN md5(relname) ELSE xmin::text END FROM relations
UNION ALL SELECT reltype IN (TABLE stored), a.tableoid, attrelid, attnum || '.' || a.xmin
	FROM pg_attribute a JOIN relations ON oid = attrelid WHERE attnum > 0
UNION ALL SELECT catalog IN (TABLE named), catalog, oid, xmin::text FROM others WHERE oid >= 16384 AND space IN (SELECT oid FROM spaces)
UNION ALL SELECT false, catalog, oid, xmin::text FROM parts WHERE relation IN (SELECT oid FROM relations)
