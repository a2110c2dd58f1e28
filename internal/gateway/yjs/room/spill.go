package room

import (
	"bufio"
	"errors"
	"io"
	"math"
	"sync"
)

const (
	// minSpillBytes is the size from which held updates need more memory than the rest of their connection.
	minSpillBytes = 4 << 10
	// spillFileBytes is the size at which the next file starts. A file is closed when its last updates are released.
	spillFileBytes    = 64 << 20
	maxSpillFileCount = 32
	// maxRestoredCount connections at once have their spilled updates in memory.
	maxRestoredCount = 8
)

var (
	errSpillLimit    = errors.New("maxSpillFileCount files are open")
	errSpillDisabled = errors.New("Config.CreateSpillFile is nil")
)

// SpillFile is a temporary file whose space Close frees.
type SpillFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// spiller keeps the held updates of closed connections on disk while the node is short of memory.
type spiller struct {
	createFile   func() (SpillFile, error)
	restoreSlots chan struct{}

	mutex sync.Mutex
	// current receives the next updates, unless it is nil or full.
	current   *sharedSpillFile
	fileCount int
}

type sharedSpillFile struct {
	SpillFile
	sizeBytes      int64
	referenceCount int
}

// spilledUpdates locates the held updates of one connection, in the format of writeUpdates.
type spilledUpdates struct {
	shared                   *sharedSpillFile
	content                  fileRange
	updateCount, memoryBytes int
}

// spillUpdates must be followed by releaseUpdates, unless it fails.
func (p *spiller) spillUpdates(updates [][]byte) (*spilledUpdates, error) {
	spilled, err := p.spillContent(func(output io.Writer) error { return writeUpdates(output, updates) })
	if err == nil {
		spilled.updateCount, spilled.memoryBytes = len(updates), computeHeldBytes(updates...)
	}
	return spilled, err
}

// spillContent is spillUpdates for the output of write.
func (p *spiller) spillContent(write func(io.Writer) error) (*spilledUpdates, error) {
	if p.createFile == nil {
		return nil, errSpillDisabled
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil || p.current.sizeBytes >= spillFileBytes {
		if p.fileCount == maxSpillFileCount {
			return nil, errSpillLimit
		}
		file, err := p.createFile()
		if err != nil {
			return nil, err
		}
		p.current = &sharedSpillFile{SpillFile: file}
		p.fileCount++
	}
	shared := p.current
	section := io.NewOffsetWriter(shared, shared.sizeBytes)
	output := bufio.NewWriter(section)
	if err := errors.Join(write(output), output.Flush()); err != nil {
		p.closeIfUnused(shared)
		return nil, err
	}
	sizeBytes, _ := section.Seek(0, io.SeekCurrent) // Only invalid arguments fail.
	content := fileRange{shared, shared.sizeBytes, sizeBytes}
	shared.sizeBytes += content.sizeBytes
	shared.referenceCount++
	return &spilledUpdates{shared: shared, content: content}, nil
}

func (p *spiller) releaseUpdates(spilled *spilledUpdates) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	spilled.shared.referenceCount--
	p.closeIfUnused(spilled.shared)
}

func (p *spiller) closeIfUnused(shared *sharedSpillFile) {
	if shared.referenceCount > 0 {
		return
	}
	_ = shared.Close() // Its content is no longer needed.
	p.fileCount--
	if p.current == shared {
		p.current = nil
	}
}

func (s *spilledUpdates) readUpdates() (updates [][]byte, err error) {
	_, err = s.content.readBatch(math.MaxInt64, func(data []byte) error {
		updates = append(updates, data)
		return nil
	})
	return updates, err
}
