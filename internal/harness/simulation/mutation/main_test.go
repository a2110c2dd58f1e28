package main

import (
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEachBugMatchesTheSource(t *testing.T) {
	t.Chdir("../../../..")
	var listed struct{ Bugs []bug }
	require.NoError(t, toml.Unmarshal(bugsFile, &listed))
	require.NotEmpty(t, listed.Bugs)
	for _, planted := range listed.Bugs {
		_, err := writeOverlay(planted, t.TempDir())
		assert.NoError(t, err, planted.Name)
	}
}
