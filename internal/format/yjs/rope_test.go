package yjs_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
)

func TestLargeCompactionYieldsAndJoinsTextOfEverySize(t *testing.T) {
	const characters, unitCount = "aé€😀", 5
	var document yjs.Document
	totalCount := 0
	for index := range 2000 {
		repeatCount := 1 + index*index%211
		document.Apply(yjs.ParseValidUpdate(yjstest.EncodeInsertion(1, totalCount*unitCount, strings.Repeat(characters, repeatCount))))
		totalCount += repeatCount
	}
	yieldCount := 0
	document.Yield = func() { yieldCount++ }
	encoded, err := document.Compact()
	require.NoError(t, err)
	require.True(t, bytes.Equal(yjstest.EncodeInsertion(1, 0, strings.Repeat(characters, totalCount)), encoded))
	require.GreaterOrEqual(t, yieldCount, 3*(len(encoded)>>16), "the copy, the validation and the count each yield every 64 KiB")
}
