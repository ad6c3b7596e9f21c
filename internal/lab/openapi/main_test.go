package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheFileHasTodaysRoutesAndTypes(t *testing.T) {
	want, err := describeAPI()
	require.NoError(t, err)
	published, err := os.ReadFile("../../../docs/openapi.json")
	require.NoError(t, err)
	require.Equal(t, string(want), string(published), "run `make openapi`")
}
