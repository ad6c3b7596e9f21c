// Package service says how each of a stack's programs is set up, booted, probed and
// stopped. It starts no process itself.
package service

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
)

// debianPostgres has a folder for each major version.
const debianPostgres = "/usr/lib/postgresql"

// Programs says where the database and the cache are installed.
type Programs struct {
	// PostgresBin is the folder that holds postgres and initdb.
	PostgresBin string
	// RedisServer is the path of redis-server.
	RedisServer string
	// Extensions are those that an app may create, beside the ones that PostgreSQL trusts.
	Extensions []string
}

// Find fills in the programs that p leaves out, and checks the ones that it names.
func (p Programs) Find() (Programs, error) {
	if p.PostgresBin == "" {
		p.PostgresBin = newestPostgres()
	}
	if p.RedisServer == "" {
		p.RedisServer = "redis-server"
	}
	var missing []error
	postgres, err := locate(filepath.Join(p.PostgresBin, "postgres"), true)
	if err != nil {
		missing = append(missing, fmt.Errorf("PostgreSQL is missing: install the postgresql package, or name its bin folder with --postgres-bin (%w)", err))
	}
	p.PostgresBin = filepath.Dir(postgres)
	if p.RedisServer, err = locate(p.RedisServer, false); err != nil {
		missing = append(missing, fmt.Errorf("redis-server is missing: install the redis-server package, or name the program with --redis-server (%w)", err))
	}
	return p, errors.Join(missing...)
}

// CheckPostgres refuses a PostgreSQL that lacks the role and the settings that a boot uses.
func (p Programs) CheckPostgres() error {
	const oldestMajor = 15
	major, err := p.PostgresMajor()
	if err != nil {
		return fmt.Errorf("ask %s/postgres for its version: %w", p.PostgresBin, err)
	}
	if major < oldestMajor {
		return fmt.Errorf("PostgreSQL %d is too old: install %d or later, or name its bin folder with --postgres-bin", major, oldestMajor)
	}
	return nil
}

func majorOf(server string) (major int, _ error) {
	banner, err := exec.Command(server, "--version").Output()
	if err == nil {
		_, err = fmt.Sscanf(string(banner), "postgres (PostgreSQL) %d", &major)
	}
	return major, err
}

// PostgresMajor asks the chosen server for its version.
func (p Programs) PostgresMajor() (int, error) {
	return majorOf(filepath.Join(p.PostgresBin, "postgres"))
}

// DebianMajors lists the versions that Debian's packages have installed, in order.
func DebianMajors() (majors []int) {
	versions, _ := os.ReadDir(debianPostgres)
	for _, entry := range versions {
		major, err := strconv.Atoi(entry.Name())
		if _, absent := os.Stat(filepath.Join(debianPostgres, entry.Name(), "bin", "postgres")); err == nil && absent == nil {
			majors = append(majors, major)
		}
	}
	slices.Sort(majors)
	return majors
}

// Dirs lists the folders that a sandbox must show for the programs to run: for each,
// the prefix that holds its bin, lib and share folders.
func (p Programs) Dirs() []string {
	var dirs []string
	for _, dir := range []string{p.PostgresBin, filepath.Dir(p.RedisServer)} {
		if prefix := filepath.Dir(dir); filepath.Base(dir) == "bin" && prefix != "/" {
			dir = prefix
		}
		dirs = append(dirs, dir)
	}
	return dirs
}

// PostgresServers lists the servers that a boot may run: the chosen one, and Debian's of each version.
func (p Programs) PostgresServers() []string {
	servers, _ := filepath.Glob(debianPostgres + "/*/bin/postgres")
	if chosen := p.PostgresBin + "/postgres"; !slices.Contains(servers, chosen) {
		servers = append(servers, chosen)
	}
	return servers
}

// PostgresModules returns the folder that holds a server's loadable modules and no other libraries, or "" if it has none such.
func PostgresModules(server string) string {
	prefix := filepath.Dir(filepath.Dir(server))
	for _, dir := range []string{prefix + "/lib/postgresql", prefix + "/lib"} {
		if _, err := os.Stat(dir + "/plpgsql.so"); err != nil {
			continue
		}
		if libraries, _ := fs.Glob(os.DirFS(dir), "*.so.*"); len(libraries) == 0 {
			return dir
		}
	}
	return ""
}

// locate returns a program's absolute path. Redis acts on the name that it is called
// by, so only its folder is resolved.
func locate(program string, followLink bool) (string, error) {
	path, err := exec.LookPath(program)
	if err != nil {
		return "", err
	}
	if path, err = filepath.Abs(path); err != nil {
		return "", err
	}
	if followLink {
		return filepath.EvalSymlinks(path)
	}
	dir, err := filepath.EvalSymlinks(filepath.Dir(path))
	return filepath.Join(dir, filepath.Base(path)), err
}

// newestPostgres returns the bin folder of Debian's newest PostgreSQL, or "".
func newestPostgres() string {
	if majors := DebianMajors(); len(majors) > 0 {
		return filepath.Join(debianPostgres, strconv.Itoa(slices.Max(majors)), "bin")
	}
	return ""
}
