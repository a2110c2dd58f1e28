package node

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/bivane/fabric/internal/gateway/yjsocket"
	"github.com/bivane/fabric/internal/storage"
)

const (
	// yjsUpdatesFileName in data_dir holds a gob stream of yjsocket.UnstoredUpdates. gzip provides its checksum.
	yjsUpdatesFileName = "YJS_UPDATES"
	// yjsCollectionTimeout lets a connection's room finish decoding a large document.
	yjsCollectionTimeout = 10 * time.Second
)

func (n *node) getYjsUpdatesPath() string {
	return n.platform.FS.PathJoin(n.config.DataDirectory, yjsUpdatesFileName)
}

// resumeYjsUpdates retries the y-websocket updates that the last stop has saved. Their file stays until that has ended.
func (n *node) resumeYjsUpdates() {
	saved, err := n.readYjsUpdates()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("the saved y-websocket updates are unreadable, and are discarded", "error", err)
	}
	n.gateway.GetYjsHandler().ResumeUpdates(saved, n.saveYjsUpdates)
}

// saveYjsUpdates replaces the file with the y-websocket updates that the next start must retry.
func (n *node) saveYjsUpdates() {
	ctx, cancel := context.WithTimeout(context.Background(), yjsCollectionTimeout)
	defer cancel()
	n.yjsUpdatesMutex.Lock()
	defer n.yjsUpdatesMutex.Unlock()
	var err error
	if unstored := n.gateway.GetYjsHandler().ListUnstoredUpdates(ctx); len(unstored) == 0 {
		err = storage.RemoveFile(n.platform.FS, n.getYjsUpdatesPath())
	} else {
		n.logger.Warn("some y-websocket updates are not stored yet; the next start retries them", "connection_count", len(unstored))
		err = storage.WriteFile(n.platform.FS, n.getYjsUpdatesPath(), func(file io.Writer) error { return encodeYjsUpdates(file, unstored) })
	}
	if err != nil {
		n.logger.Error("the file of unstored y-websocket updates was not updated", "error", err)
	}
}

func encodeYjsUpdates(file io.Writer, saved []*yjsocket.UnstoredUpdates) error {
	output, _ := gzip.NewWriterLevel(file, gzip.NoCompression) // Only an invalid level fails.
	encoder := gob.NewEncoder(output)
	for _, unstored := range saved {
		if err := encoder.Encode(unstored); err != nil {
			return err
		}
	}
	return output.Close()
}

// readYjsUpdates returns no updates unless the checksum of the whole file is correct.
func (n *node) readYjsUpdates() (saved []*yjsocket.UnstoredUpdates, err error) {
	file, err := n.platform.FS.Open(n.getYjsUpdatesPath())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	input, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(input)
	if err != nil {
		return nil, err
	}
	remaining := bytes.NewReader(data)
	for decoder := gob.NewDecoder(remaining); remaining.Len() > 0; {
		unstored := &yjsocket.UnstoredUpdates{}
		if err := decoder.Decode(unstored); err != nil {
			return nil, err
		}
		saved = append(saved, unstored)
	}
	return saved, nil
}
