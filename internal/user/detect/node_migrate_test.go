package detect

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMigrationsRunOnlyWhereTheyCanDoNoHarm(t *testing.T) {
	const prisma, knex = "prisma migrate deploy", "knex migrate:latest"
	project := func(packages, scripts string, more ...string) files {
		all := files{"server.js": "", "package.json": `{"dependencies": {` + packages + `}, "scripts": {` + scripts + `}}`}
		for i := 0; i < len(more); i += 2 {
			all[more[i]] = more[i+1]
		}
		return all
	}
	withPrisma := func(scripts string) files {
		return project(`"prisma": "6"`, scripts, "prisma/migrations/migration_lock.toml", `provider = "postgresql"`)
	}
	withDrizzle := func(dialect, scripts string) files {
		return project(`"drizzle-kit": "0.31"`, scripts, "lib/db/migrations/meta/_journal.json", `{"dialect": "`+dialect+`"}`)
	}
	withKnex := func(scripts string) files { return project(`"knex": "3", "pg": "8"`, scripts) }
	isNew := Given{MayMigrate: true}
	for name, c := range map[string]struct {
		given       Given
		project     files
		runs, names string
	}{
		"prisma":           {isNew, withPrisma(`"m": "prisma migrate dev"`), prisma, ""},
		"its schema":       {isNew, withPrisma(`"m": "npx prisma migrate deploy --schema=db/a.prisma && a"`), prisma + " --schema=db/a.prisma", ""},
		"drizzle":          {isNew, withDrizzle("postgresql", `"m": "drizzle-kit generate && drizzle-kit migrate"`), "drizzle-kit migrate", ""},
		"knex":             {isNew, withKnex(`"m": "knex --knexfile db/k.js migrate:latest", "pretest": "knex migrate:latest --env test"`), "knex --knexfile db/k.js migrate:latest", ""},
		"as before":        {Given{MigratedBy: "/bin/sh -c " + prisma}, withPrisma(""), prisma, ""},
		"a second script":  {Given{MigratedBy: "/bin/sh -c " + knex}, withKnex(`"a": "knex migrate:latest --knexfile b.js", "m": "knex migrate:latest"`), knex, ""},
		"never so far":     {Given{}, withPrisma(""), "", prisma},
		"by another":       {Given{MigratedBy: "/bin/sh -c node m.js"}, withPrisma(""), "", prisma},
		"only a library":   {isNew, withDrizzle("postgresql", `"g": "drizzle-kit generate"`), "", "drizzle-kit migrate"},
		"two databases":    {isNew, withKnex(`"a": "knex migrate:latest", "b": "knex migrate:latest --knexfile b.js"`), "", knex},
		"elsewhere":        {isNew, withPrisma(`"m": "cd api && prisma migrate deploy"`), "", prisma},
		"procfile":         {Given{MayMigrate: true, Web: "node server.js"}, withPrisma(""), "", prisma},
		"its release line": {Given{MayMigrate: true, Web: "node server.js", HasReleaseLine: true}, withPrisma(""), "", ""},
		"sqlite":           {isNew, withDrizzle("sqlite", `"m": "drizzle-kit migrate"`), "", ""},
		"no migrations":    {isNew, project(`"prisma": "6"`, ""), "", ""},
		"at its start":     {isNew, withKnex(`"start": "knex migrate:latest && node a"`), "", ""},
		"before its start": {isNew, withPrisma(`"prestart": "npm run db", "db": "prisma db push", "start": "node a"`), "", ""},
	} {
		found := describe(t, c.given, c.project)
		require.Contains(t, found, "release="+c.runs+";", name)
		if c.names == "" {
			require.NotContains(t, found, `"release: `, name)
		} else {
			require.Contains(t, found, `"release: `+c.names+`"`, name)
		}
	}
}

func TestPrismasCommandFollowsItsVersion(t *testing.T) {
	project := func(asked string) files {
		return files{"server.js": "", "package.json": `{"devDependencies": {"prisma": "` + asked + `"}}`, "prisma/migrations/migration_lock.toml": `provider = "postgresql"`}
	}
	isNew := Given{MayMigrate: true}
	for _, major := range []string{"7", "8"} {
		want := map[string]string{"7": "release=prisma migrate deploy;", "8": `release=; .*"release: prisma db migrate"`}[major]
		require.Regexp(t, want, describe(t, isNew, project("^"+major+".1.0")))
		for name, lock := range map[string]string{
			"package-lock.json": "{\"node_modules/prisma\": {\n\"version\": \"%.1.0\"}}", "pnpm-lock.yaml": "packages:\n  prisma@%.1.0:\n", "yarn.lock": "prisma@latest:\n  version \"%.1.0\"\n",
		} {
			require.Regexp(t, want, describe(t, isNew, merged(project("latest"), files{name: strings.Replace(lock, "%", major, 1)})), name)
		}
	}
	require.Contains(t, describe(t, isNew, project("latest")), "prisma db migrate")
}
