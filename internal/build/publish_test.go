package build

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// published returns the name of the folder that is chosen, or the refusal.
func published(t *testing.T, source, build string) string {
	const page = `page() { mkdir -p $1; touch $1/index.html; }; `
	folders, w := []string{"dist/*/browser", "dist", "build"}, workspaceOf(t, page+source)
	w.uploaded = frontPages(w.root, watched(folders))
	shellIn(t, w, page+build)
	site, err := w.siteFolder(folders)
	if err != nil {
		return err.Error()
	}
	return filepath.Base(site)
}

func TestTheSiteIsTheFolderThatWasBuilt(t *testing.T) {
	require.Equal(t, "build", published(t, "page dist", "page build"))
	require.Equal(t, "browser", published(t, "true", "page dist/shop/browser; mkfifo dist/pipe"))
	require.Equal(t, "build", published(t, "page build", "touch build/a.js"))
	require.Contains(t, published(t, "page dist; page build", "true"), "wrote neither")
	require.Contains(t, published(t, "page dist", "page docs"), `wrote an index.html in "docs"`)
	require.Equal(t, "dist", published(t, "page dist; page docs", "page node_modules/a"))
	require.Contains(t, published(t, "true", "mkfifo dist"), "left no index.html")
}
