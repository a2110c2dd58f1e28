package wire_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestLocateFieldAgreesWithProtowire(t *testing.T) {
	random, validCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 50_000 {
		message := make([]byte, 2+random.IntN(14))
		for index := range message {
			message[index] = byte(random.IntN(1 << (1 + random.IntN(8))))
		}
		field := wire.LocateField(message, 1)
		number, wireType, length := protowire.ConsumeField(message[1:])
		if length < 0 {
			require.Equal(t, []int{0, len(message)}, []int{int(field.Number), field.End}, "%x", message)
			continue
		}
		validCount++
		_, _, tagLength := protowire.ConsumeTag(message[1:])
		expected := wire.FieldLocation{Number: number, TagEnd: 1 + tagLength, ValueStart: 1 + tagLength, End: 1 + length}
		if wireType == protowire.BytesType {
			value, _ := protowire.ConsumeBytes(message[expected.TagEnd:])
			expected.ValueStart = expected.End - len(value)
		}
		require.Equal(t, expected, field, "%x", message)
	}
	require.Positive(t, validCount)
}
