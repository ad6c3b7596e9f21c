package service

import (
	"os"
	"path/filepath"
	"slices"
)

// preloadSettings loads pg_stat_statements, which shows an app its slow queries. It is not in the default list, since it must be loaded from the boot on,
// and so costs every database memory, and a write for each new query. List it where tenants ask for it: see journal/design/extensions.md.
func (p Programs) preloadSettings() []string {
	const statistics = "pg_stat_statements"
	if !slices.Contains(p.Extensions, statistics) || len(p.controlFiles(statistics)) == 0 {
		return nil
	}
	return []string{"shared_preload_libraries=" + statistics, statistics + ".max=1000"}
}

// TrustedControlFiles returns, by its real path, what each listed extension's control file must say for an app to create it.
func (p Programs) TrustedControlFiles() map[string][]byte {
	files := map[string][]byte{}
	for _, name := range p.Extensions {
		for _, path := range p.controlFiles(name) {
			if text, err := os.ReadFile(path); err == nil {
				files[path] = append(text, "\ntrusted = true\n"...) // the last line counts
			}
		}
	}
	return files
}

// controlFiles looks where Debian, conda and a build from source put them, for each server.
func (p Programs) controlFiles(extension string) (paths []string) {
	for _, server := range p.PostgresServers() {
		prefix := filepath.Dir(filepath.Dir(server))
		for _, share := range []string{"/usr/share/postgresql/" + filepath.Base(prefix), prefix + "/share", prefix + "/share/postgresql"} {
			if path, err := filepath.EvalSymlinks(share + "/extension/" + extension + ".control"); err == nil {
				paths = append(paths, path)
			}
		}
	}
	return paths
}
