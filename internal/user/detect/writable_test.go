package detect

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFrameworksBringTheirWritableFolders(t *testing.T) {
	django := func(root string) map[string]string {
		return map[string]string{"requirements.txt": "django", "site/manage.py": "import django", "site/shop/wsgi.py": "", "site/shop/settings.py": "MEDIA_ROOT = " + root + "\r\n"}
	}
	for _, c := range []struct {
		files            map[string]string
		persist, scratch []string
	}{
		{django(`BASE_DIR / "media"`), []string{"site/media"}, nil},
		{django(`os.path.join(BASE_DIR, 'var/uploads/')`), []string{"site/var/uploads"}, nil},
		{django(`os.environ["MEDIA"]`), nil, nil},
		{map[string]string{"Gemfile": `gem "rails"`, "config/application.rb": ""}, []string{"storage"}, []string{"tmp", "log"}},
		{map[string]string{"package.json": `{"dependencies": {"next": "15"}, "scripts": {"start": "next start"}}`}, nil, []string{".next/cache"}},
	} {
		dir := t.TempDir()
		for name, text := range c.files {
			require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
			require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644))
		}
		found, err := Folder(dir, Given{})
		require.NoError(t, err)
		require.Equal(t, [][]string{c.persist, c.scratch}, [][]string{found.Persist, found.Scratch}, "%v", c.files)
	}
}
