package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogWriterReusesASpareBuffer(t *testing.T) {
	w := newLogWriter(Config{}, nil)
	w.spareBuffers = append(w.spareBuffers, make([]byte, 0, 100))
	require.Equal(t, 100, cap(w.takeBuffer()))
	require.Nil(t, w.takeBuffer())
}
