package build

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"

	"tidewell/internal/build/plan"
	"tidewell/internal/host"
)

func TestALockFileIsBlamedOnlyIfItsToolHasComplained(t *testing.T) {
	for output, isBlamed := range map[string]bool{
		"npm error `npm ci` can only install packages when your package.json and package-lock.json are in sync.": true,
		` ERR_PNPM_OUTDATED_LOCKFILE  Cannot install with "frozen-lockfile"`:                                     true,
		"YN0028: The lockfile would have been modified by this install":                                          true,
		"main.go:3:8: missing go.sum entry for module":                                                           true,
		"Lockfile is up to date, resolution step is skipped\n ERR_PNPM_FETCH_404":                                false,
		"npm error gyp ERR! build error":                                                                         false,
		"./main.go:3:2: undefined: shop":                                                                         false,
	} {
		var printed stepOutput
		_, _ = io.WriteString(printed.follow(host.BuildSpec{}).Output, output)
		assert.Equal(t, isBlamed, printed.fitAdvice(plan.Step{Advice: "if it " + plan.StaleLock}).Advice != "", output)
		assert.NotEmpty(t, printed.fitAdvice(plan.Step{Advice: "check requirements.txt"}).Advice)
	}
}
