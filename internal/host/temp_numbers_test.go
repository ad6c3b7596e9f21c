package host

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADeletedTemporaryFileAfterManyOthersSleepsAndItsNumbersPassToNoOther(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	old := s.eval(`const files = require("fs");
		globalThis.nameless = () => { const fd = files.openSync("/tmp/f", "w"); files.unlinkSync("/tmp/f"); return fd };
		for (let i = 0; i < 2000; i++) files.closeSync(nameless());
		files.fstatSync(nameless()).dev`)
	for range 3 {
		s.sleep()
		require.Equal(t, "function", s.eval("typeof nameless"))
		require.NotEqual(t, old, s.eval(`require("fs").statSync("/tmp").dev`))
		require.Equal(t, "true", s.eval(`require("fs").fstatSync(nameless()).ino < 1024`), "the wake has not used up the numbers")
	}
}
