package storage

import (
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bivane/fabric/internal/host/nonblocking"
)

const (
	logCategory vfs.DiskWriteCategory = "write-ahead-log"
	// Commits that need no sync wait for one that does, up to maxIdleBytes and maxIdleDelay.
	maxIdleBytes = 256 << 10
	maxIdleDelay = time.Second
	// minQueueLimitBytes is the lowest limit of the queue. It exceeds maxIdleBytes, so a full queue is due.
	minQueueLimitBytes = 16 << 20
	// maxInlineWriteBytes is the largest frame that is copied to the page cache without a goroutine.
	maxInlineWriteBytes = 16 << 10
	// maxSpareBufferBytes is the capacity of the largest buffer that is reused.
	maxSpareBufferBytes = 2 << 20
	// newSegmentName is the file of a segment's replacement until that is complete.
	newSegmentName = "segment" + temporarySuffix
)

// frame collects the commits that share one write and one sync.
type frame struct {
	segment segment
	// data is a header and records.
	data []byte
	// syncID is the highest one that its commits requested.
	syncID uint64
	isDue  bool
	// onSealed is set in the last frame of a segment, and runs when its file is closed.
	onSealed func()
	// onReplaced is set in a frame that replaces all earlier ones of its segment, and runs when they are gone.
	onReplaced func()
}

// logWriter appends commits to the write-ahead log, one frame at a time.
//
// It has no goroutine of its own. The caller of appendCommit writes a small frame and submits its
// sync, and the completion of a sync starts the next frame.
type logWriter struct {
	config Config
	fail   failureHandler
	// onSynced is finishFrame, allocated once.
	onSynced func(error)

	// These belong to whoever set isWriting.
	file      vfs.File
	offset    int
	current   frame
	startedAt time.Time

	mutex          sync.Mutex
	isIdle         sync.Cond
	isWriting      bool
	queue          []frame
	isTimerPending bool
	// spareBuffers has capacity for the buffers of two frames, because one fills while the other is written.
	spareBuffers [][]byte
}

func newLogWriter(config Config, fail failureHandler) *logWriter {
	w := &logWriter{config: config, fail: fail, spareBuffers: make([][]byte, 0, 2)}
	w.onSynced, w.isIdle.L = w.finishFrame, &w.mutex
	return w
}

// appendCommit copies records to the end of target. onSealed is not nil if they are its last. It waits while the queue is full.
func (w *logWriter) appendCommit(target segment, records []byte, syncID uint64, onSealed func()) {
	w.mutex.Lock()
	for w.isQueueFull() {
		w.isIdle.Wait()
	}
	if len(w.queue) == 0 || w.queue[len(w.queue)-1].segment != target || w.queue[len(w.queue)-1].onReplaced != nil {
		w.queue = append(w.queue, frame{segment: target, data: append(w.takeBuffer(), make([]byte, frameHeaderBytes)...)})
	}
	last := &w.queue[len(w.queue)-1]
	last.data = append(last.data, records...)
	last.syncID = max(last.syncID, syncID)
	last.onSealed = onSealed
	last.isDue = last.isDue || syncID != 0 || onSealed != nil || len(last.data) > maxIdleBytes
	if !last.isDue && !w.isTimerPending {
		w.isTimerPending = true
		time.AfterFunc(maxIdleDelay, w.expireIdleDelay)
	}
	w.unlockAndWrite()
}

// takeBuffer requires mutex.
func (w *logWriter) takeBuffer() (buffer []byte) {
	if last := len(w.spareBuffers) - 1; last >= 0 {
		buffer = w.spareBuffers[last]
		w.spareBuffers = slices.Delete(w.spareBuffers, last, last+1)
	}
	return buffer
}

func (w *logWriter) isQueueFull() bool {
	queuedBytes := 0
	for _, queued := range w.queue {
		queuedBytes += len(queued.data)
	}
	return queuedBytes > max(minQueueLimitBytes, w.config.MemoryBytes/logQueueDivisor)
}

// replaceSegment replaces the commits of target so far with records, which must have the same effect.
func (w *logWriter) replaceSegment(target segment, records []byte, onReplaced func()) {
	data := slices.Concat(make([]byte, frameHeaderBytes), records)
	w.mutex.Lock()
	if len(w.queue) > 0 {
		w.queue[len(w.queue)-1].isDue = true
	}
	w.queue = append(w.queue, frame{segment: target, data: data, isDue: true, onReplaced: onReplaced})
	w.unlockAndWrite()
}

func (w *logWriter) expireIdleDelay() {
	w.mutex.Lock()
	w.isTimerPending = false
	if len(w.queue) > 0 {
		w.queue[len(w.queue)-1].isDue = true
	}
	w.unlockAndWrite()
}

// unlockAndWrite releases the mutex, and starts the next frame if it is due and none is in progress.
func (w *logWriter) unlockAndWrite() {
	if w.isWriting || len(w.queue) == 0 || !w.queue[0].isDue {
		w.mutex.Unlock()
		return
	}
	w.isWriting, w.current = true, w.queue[0]
	w.queue = slices.Delete(w.queue, 0, 1)
	w.mutex.Unlock()

	syncer, isAsynchronous := w.file.(nonblocking.DataSyncer)
	switch {
	case len(w.current.data) == frameHeaderBytes:
		// Every earlier frame is synced.
		w.reportFrame(0)
	case w.current.onReplaced != nil:
		go w.writeReplacement()
	case !isAsynchronous || w.current.onSealed != nil:
		go w.writeBlocking()
	case len(w.current.data) > maxInlineWriteBytes:
		go w.writeAndStartSync(syncer)
	default:
		w.writeAndStartSync(syncer)
	}
}

func (w *logWriter) writeAndStartSync(syncer nonblocking.DataSyncer) {
	w.writeFrame()
	syncer.StartSyncData(w.onSynced)
}

// writeBlocking also creates and closes files.
func (w *logWriter) writeBlocking() {
	if fs := w.config.FS; w.file == nil {
		file, err := fs.Create(fs.PathJoin(w.config.Directory, w.current.segment.getName()), logCategory)
		w.fail.check(err)
		w.fail.check(syncDirectory(fs, w.config.Directory))
		w.file, w.offset = file, 0
	}
	w.writeFrame()
	w.finishFrame(w.file.SyncData())
}

func (w *logWriter) writeReplacement() {
	fs := w.config.FS
	path := fs.PathJoin(w.config.Directory, newSegmentName)
	w.closeFile()
	file, err := fs.Create(path, logCategory)
	w.fail.check(err)
	w.file, w.offset = file, 0
	w.writeFrame()
	// Without a second frame, damage to the first would pass for a torn write, and drop the whole segment.
	w.current.data = appendRecord(w.current.data[:frameHeaderBytes], record{kind: kindDelete, key: erasureKeys.Start})
	w.writeFrame()
	w.fail.check(file.SyncData())
	w.fail.check(fs.Rename(path, fs.PathJoin(w.config.Directory, w.current.segment.getName())))
	w.fail.check(syncDirectory(fs, w.config.Directory))
	w.current.onReplaced()
	w.reportFrame(0)
}

func (w *logWriter) writeFrame() {
	w.startedAt = time.Now()
	w.current.segment.encodeFrameHeader(w.current.data, w.offset)
	w.offset += len(w.current.data)
	_, err := w.file.Write(w.current.data)
	w.fail.check(err)
}

func (w *logWriter) finishFrame(syncError error) {
	w.fail.check(syncError)
	if w.current.onSealed != nil {
		w.closeFile()
		w.current.onSealed()
	}
	w.reportFrame(time.Since(w.startedAt))
}

func (w *logWriter) reportFrame(duration time.Duration) {
	w.config.OnSync(w.current.syncID, duration)
	w.mutex.Lock()
	if len(w.spareBuffers) < cap(w.spareBuffers) {
		w.spareBuffers = append(w.spareBuffers, resetBuffer(w.current.data))
	}
	w.current = frame{}
	w.isWriting = false
	w.isIdle.Broadcast()
	w.unlockAndWrite()
}

// resetBuffer returns buffer emptied, or nil if it is too large to keep.
func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxSpareBufferBytes {
		return nil
	}
	return buffer[:0]
}

func (w *logWriter) closeFile() {
	if w.file != nil {
		w.fail.check(w.file.Close())
		w.file = nil
	}
}

// drainQueue returns when every commit is durable.
func (w *logWriter) drainQueue() {
	w.expireIdleDelay()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.isWriting || len(w.queue) > 0 {
		w.isIdle.Wait()
	}
	w.closeFile()
}
