package node

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/bivane/fabric/internal/gateway/yjsocket"
	"github.com/bivane/fabric/internal/storage"
)

const (
	// yjsUpdatesFileName in data_dir holds the output of yjsocket.WriteRecords.
	yjsUpdatesFileName = "YJS_UPDATES"
	// yjsCollectionTimeout lets a connection's room finish decoding a large document.
	yjsCollectionTimeout = 10 * time.Second
)

func (n *node) getYjsUpdatesPath() string {
	return n.platform.FS.PathJoin(n.config.DataDirectory, yjsUpdatesFileName)
}

// resumeYjsUpdates retries the y-websocket updates that the last stop has saved. Their file stays until that has ended.
func (n *node) resumeYjsUpdates() {
	saved, closeFile, err := n.openYjsUpdates()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("the saved y-websocket updates are unreadable, and are discarded", "error", err)
	}
	n.gateway.GetYjsHandler().ResumeUpdates(saved, func() {
		if n.saveYjsUpdates() == 0 {
			closeFile()
		}
	})
}

// saveYjsUpdates replaces the file with the y-websocket updates that the next start must retry.
func (n *node) saveYjsUpdates() (recordCount int) {
	ctx, cancel := context.WithTimeout(context.Background(), yjsCollectionTimeout)
	defer cancel()
	n.yjsUpdatesMutex.Lock()
	defer n.yjsUpdatesMutex.Unlock()
	var err error
	unstored := n.gateway.GetYjsHandler().ListUnstoredUpdates(ctx)
	if len(unstored) == 0 {
		err = storage.RemoveFile(n.platform.FS, n.getYjsUpdatesPath())
	} else {
		n.logger.Warn("some y-websocket updates are not stored yet; the next start retries them", "connection_count", len(unstored))
		err = storage.WriteFile(n.platform.FS, n.getYjsUpdatesPath(), func(file io.Writer) error { return yjsocket.WriteRecords(file, unstored) })
	}
	if err != nil {
		n.logger.Error("the file of unstored y-websocket updates was not updated", "error", err)
	}
	return len(unstored)
}

// openYjsUpdates returns no records unless the checksum of the whole file is correct. They are valid until closeFile.
func (n *node) openYjsUpdates() (records []yjsocket.FileRecord, closeFile func(), err error) {
	file, err := n.platform.FS.Open(n.getYjsUpdatesPath())
	if err != nil {
		return nil, func() {}, err
	}
	info, err := file.Stat()
	if err == nil {
		records, err = yjsocket.ReadRecords(file, info.Size())
	}
	return records, func() { _ = file.Close() }, err
}
