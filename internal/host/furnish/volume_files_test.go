package furnish

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANewVolumeWithFilesIsMadeAmongTheAppsFiles(t *testing.T) {
	files, data := newRoot(t), newRoot(t)
	edit(t, data, ".", "old/a=x")
	edit(t, files, "data/uploads", "README=1")
	var notices strings.Builder
	require.NoError(t, Job{OwnRoot: true, Persist: []string{"/data"}, Volumes: []string{"/data/uploads"}}.do(files, data, nil, &notices))
	require.Contains(t, notices.String(), "/data/uploads/README")
	require.DirExists(t, data.Name()+"/uploads")
}
