package furnish

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestANewVolumeWithFilesIsMadeAmongTheAppsFiles(t *testing.T) {
	files, data := newRoot(t), newRoot(t)
	edit(t, data, ".", "old/a=x")
	edit(t, files, "data/uploads", "README=1")
	var notices strings.Builder
	require.NoError(t, Job{OwnRoot: true, Persist: []string{"/data"}}.do(files, data, nil, &notices))
	require.Contains(t, notices.String(), "/data/uploads/README")
	known.Bug(t, "filled-volume-in-used-data", func(t known.T) { require.DirExists(t, data.Name()+"/uploads") })
}
