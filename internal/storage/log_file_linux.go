package storage

import (
	"errors"

	"github.com/bivane/fabric/internal/host/nonblocking"
)

// paddingBytes of zeros are written ahead of small writes. A sync that only overwrites needs no commit
// of the file system's journal, which takes longer than the data and stalls every other file on the disk.
const paddingBytes = 256 << 10

// zeroPage is the unit of padding. A larger write gets a larger folio, which each sync would walk.
var zeroPage [4 << 10]byte

// logFile is written sequentially from offset 0.
type logFile struct {
	diskFile
	offset, size int64
	needsPadding bool
}

func (f *logFile) Write(data []byte) (written int, err error) {
	if len(data) <= maxInlineWriteBytes {
		written, err = nonblocking.WriteAt(f.descriptor, data, f.offset)
	} else {
		written, err = f.WriteAt(data, f.offset)
	}
	f.offset += int64(written)
	f.needsPadding = len(data) <= maxInlineWriteBytes && f.offset+maxInlineWriteBytes > f.size
	return written, err
}

func (f *logFile) writePadding() error {
	for f.size = max(f.size, f.offset); f.size < f.offset+paddingBytes; {
		written, err := f.WriteAt(zeroPage[f.size%int64(len(zeroPage)):], f.size)
		if errors.Is(err, ErrDiskFull) {
			return nil // The log works without padding.
		} else if err != nil {
			return err
		}
		f.size += int64(written)
	}
	return nil
}

// StartSyncData implements nonblocking.DataSyncer.
func (f *logFile) StartSyncData(done func(error)) {
	if !f.needsPadding {
		nonblocking.StartSyncData(f.descriptor, done)
		return
	}
	go func() {
		if err := f.writePadding(); err != nil {
			done(err)
		} else {
			nonblocking.StartSyncData(f.descriptor, done)
		}
	}()
}
