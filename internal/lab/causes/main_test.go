package main

import (
	"bytes"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheCausesOfRealFailuresAreLeft(t *testing.T) {
	events, err := exec.Command("go", "test", "-json", "-vet=off", "./testdata/failing").Output()
	require.Error(t, err)
	var summary strings.Builder
	require.NoError(t, summarize(bytes.NewReader(events), &summary))
	require.Regexp(t, `(?s)TestAsserts/inner\n.*the real cause.*TestSaysSo\n.*in plain words.*TestPanics\n +panic: out of range`, summary.String())
	require.NotRegexp(t, `chatter|an open bug|TestPasses|TestAsserts\n`, summary.String())
}

func FuzzSummarize(f *testing.F) {
	f.Add(`{"Action":"output","Package":"p","Test":"T","Output":"    a.go:1: \n Error Trace: x\n"}{"Action":"fail","Package":"p"}`)
	f.Fuzz(func(_ *testing.T, events string) { _ = summarize(strings.NewReader(events), io.Discard) })
}
