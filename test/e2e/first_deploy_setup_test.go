package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func TestANewAppIsSetUpByItsManifests(t *testing.T) {
	t.Parallel()
	c := startOffline(t, 1)
	for name, run := range map[string]scenario{"migrates": onlyANewAppBeginsToMigrate, "inside": aDetectedMigrationStaysInside, "manifest": appJSONCountsOnce} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, c.With(t), name)
		})
	}
}

// onlyANewAppBeginsToMigrate has a stand-in for Prisma, which notes each call.
func onlyANewAppBeginsToMigrate(t *testing.T, c *harness.Cluster, name string) {
	folder := harness.Folder(t, map[string]string{
		"package.json": `{"dependencies": {"prisma": "file:tool"}}`, "server.js": siteSource,
		"tool/package.json": `{"name": "prisma", "bin": "run"}`, "tool/run": "#!/bin/sh\necho \"$*\" >>/data/calls",
	})
	c.Deploy(name+"-earlier", folder)
	harness.WriteFiles(t, folder, map[string]string{"prisma/migrations/migration_lock.toml": `provider = "postgresql"`})
	require.Contains(t, deployed(t, c, name+"-earlier", folder), `"release: prisma migrate deploy"`)
	c.Deploy(name+"-outside", folder, "-e", "POSTGRES_URL=postgres://db.invalid/shop")
	for _, spared := range []string{"-earlier", "-outside"} {
		require.Empty(t, inData(c, name+spared, "ls"))
	}

	c.Deploy(name, folder, "-e", "POSTGRES_URL=${DATABASE_URL}")
	c.Deploy(name, folder)
	require.Equal(t, "migrate deploy\nmigrate deploy", inData(c, name, "cat calls"))
}

// aDetectedMigrationStaysInside has a stand-in that calls an address which no node lets out, so only the reason of the refusal tells.
func aDetectedMigrationStaysInside(t *testing.T, c *harness.Cluster, name string) {
	const postgres, report = "CALLS=0000000804d2162f", "CALLS=504f5354202f2048"
	folder := harness.Folder(t, map[string]string{
		"package.json": `{"dependencies": {"prisma": "file:tool"}}`, "server.js": siteSource, "prisma/migrations/migration_lock.toml": `provider = "postgresql"`,
		"tool/package.json": `{"name": "prisma", "bin": "run"}`,
		"tool/run":          "#!/usr/bin/env node\nif (process.env.CALLS) require('net').connect(8000, '10.215.0.9').resume().write(Buffer.from(process.env.CALLS, 'hex'))",
	})
	require.Contains(t, deployed(t, c, name+"-new", folder, "-e", postgres), "Going on without the migration")
	require.Contains(t, deployed(t, c, name+"-new", folder), "Not running the migrations")
	require.Contains(t, c.Refused("deploy", name, folder, "-e", report), "kept from 10.215.0.9:8000", "a report of a failure is no database")
	c.Deploy(name, folder)
	require.Contains(t, c.Refused("deploy", name, folder, "-e", postgres), `"release: prisma migrate deploy"`, "the app relies on its migration")
}

func appJSONCountsOnce(t *testing.T, c *harness.Cluster, name string) {
	folder := siteFolder(t, map[string]string{
		"Procfile": "web: node site.js\nrelease: echo release >>/data/calls # a comment",
		"app.json": `{"scripts": {"postdeploy": "test $OWNER = me && echo seed >>/data/calls"}, "env": {"KEY": {"generator": "secret"},
			"OWNER": {"description": "Who runs it"}, "THEME": "dark", "SIZE": {"value": "9"}, "NODE_ENV": "development", "DATABASE_URL": {}}}`,
	})
	require.Contains(t, c.Refused("deploy", name, folder), "-e OWNER=...  Who runs it")
	require.Contains(t, deployed(t, c, name, folder, "-e", "OWNER=me", "-e", "SIZE=1"), "tidewell run "+name+" -- sh -c 'test $OWNER = me && echo seed >>/data/calls'")
	env := c.Tidewell("env", "list", name)
	require.Regexp(t, `^KEY=[0-9a-f]{64}\nNODE_ENV=production\nOWNER=me\nSIZE=1\nTHEME=dark$`, env)

	harness.WriteFiles(t, folder, map[string]string{".env": "KEY="})
	c.Deploy(name, folder)
	_, err := c.API(c.Live()).Deploy(c.Context(), name, client.Change{IsFirst: true, SetEnv: map[string]string{"KEY": "of a deploy that began beside the first"}}, nil)
	require.ErrorContains(t, err, "another has made the app")
	require.Equal(t, env, c.Tidewell("env", "list", name))
	require.Equal(t, "release\nrelease", inData(c, name, "cat calls"))

	c.Deploy(name+"-without", folder, "--exclude", "/app.json")
	c.Deploy(name+"-without", folder)
	require.Equal(t, "KEY=", c.Tidewell("env", "list", name+"-without"))
}
