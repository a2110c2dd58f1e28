package document

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSizeOfPartsIsDerivedForBothDiskFormats(t *testing.T) {
	const format2PartBytes = 1 << 20
	for _, expected := range []int{partBytes, format2PartBytes} {
		for partCount := 2; partCount < 1100; partCount++ {
			for _, lastPartBytes := range []int{1, expected} {
				require.Equal(t, expected, GetPartBytes(uint64((partCount-1)*expected+lastPartBytes), partCount))
			}
		}
	}
}
