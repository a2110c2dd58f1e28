package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

// repeatedEditCount is how many of a copy's last edits are sent to it again.
const repeatedEditCount = 4

// backupJob restores some documents of one backup into the same cluster, and reads and writes these copies.
type backupJob struct {
	*workload
	copyPrefix string
	documents  []string
}

func (w *workload) newBackupJob(documents []string) *backupJob {
	return &backupJob{workload: w, copyPrefix: strings.TrimSuffix(w.prefix, "/") + "." + w.generateName("copy") + "/", documents: documents}
}

func (w *workload) runBackups(ctx context.Context) {
	for w.sleepAround(ctx, time.Second) {
		job, path := w.newBackupJob(nil), filepath.Join(w.OutputDirectory, w.generateName("backup"))
		if job.writeBackup(path) {
			job.restoreBackup(path)
			job.exerciseCopies()
		}
		_ = os.Remove(path) // A command that lost its node leaves no file.
	}
}

// restoreArchives treats each archive as a backup that began at the end of the load.
func (w *workload) restoreArchives() {
	for label, archiveURL := range w.ArchiveURLs {
		documents := slices.Concat(w.hotDocuments, w.stormDocuments, w.closedDocuments, w.quietDocuments, w.yjsDocuments)
		job := w.newBackupJob(slices.DeleteFunc(documents, func(document string) bool { return history.IsResident(document) != (label != "") }))
		job.recordCommand(history.Event{Kind: history.Backup})
		w.tasks.Go(func() {
			time.Sleep(w.ArchiveDelay)
			job.restoreBackup("--archive-url=" + archiveURL)
			job.exerciseCopies()
		})
	}
	w.tasks.Wait()
}

// copyHotDocument treats the copy of the last observed version as a backup and its restore.
func (w *workload) copyHotDocument() {
	job := w.newBackupJob([]string{w.selectHotDocument()})
	job.recordCommand(history.Event{Kind: history.Backup})
	request := newHTTPOperation(history.Copy, job.documents[0])
	request.CopyPrefix, request.AtSeq = job.copyPrefix, w.getLastSeq(request.Document)
	ctx, stop := context.WithCancel(context.Background())
	job.startReadingCopies(ctx)
	outcome := w.callUntilDefinite(request).Error
	stop()
	job.recordCommand(history.Event{Kind: history.Restore, Response: history.Response{Error: outcome}})
	job.readCopy(request.Document)
}

// writeBackup selects documents that the file must hold, and reports whether there are any.
func (j *backupJob) writeBackup(path string) bool {
	j.documents = slices.DeleteFunc(j.listDocuments(), func(document string) bool {
		isBusy := slices.Contains(j.hotDocuments, document) || slices.Contains(j.yjsDocuments, document)
		return j.getLastSeq(document) == 0 || !isBusy && !j.drawBoolean(0.05)
	})
	event := history.Event{Kind: history.Backup, Start: j.recorder.GetTime()}
	output, _ := j.runCommand(operationTimeout, "backup", path, "--json") // A file with failures can be restored.
	var outcome struct{ Failures []string }
	if json.Unmarshal(output, &outcome) != nil {
		return false
	}
	failures := strings.Join(outcome.Failures, "\n")
	j.documents = slices.DeleteFunc(j.documents, func(document string) bool {
		return strings.Contains(failures, strconv.Quote(document)) || strings.Contains(failures, "home shard")
	})
	j.recordCommand(event)
	return len(j.documents) > 0
}

// restoreBackup interrupts the command once, and then repeats it until it succeeds. Clients read the copies meanwhile.
func (j *backupJob) restoreBackup(sourceArgument string) {
	ctx, stop := context.WithTimeout(context.Background(), operationTimeout)
	defer stop()
	j.startReadingCopies(ctx)
	arguments := []string{"restore", sourceArgument, "--add-prefix", j.copyPrefix}
	for _, document := range j.documents {
		arguments = append(arguments, "--document", document)
	}
	event := history.Event{Kind: history.Restore, Start: j.recorder.GetTime()}
	_, err := j.runCommand(j.drawDuration(time.Second), arguments...)
	for err != nil && j.sleepAround(ctx, retryDelay) {
		_, err = j.runCommand(operationTimeout, arguments...)
	}
	if err != nil {
		event.Response = newFailure(err)
	}
	j.recordCommand(event)
}

func (j *backupJob) startReadingCopies(ctx context.Context) {
	j.startPeriodic(ctx, 50*time.Millisecond, func() {
		read := newSeqRead(selectElement(j.random, j.documents))
		read.CopyPrefix = j.copyPrefix
		j.callOnce(j.selectNode(), j.selectProtocol(read), read)
	})
}

func (j *backupJob) readCopy(document string) []history.Edit {
	read := newOperation(history.Read, document)
	read.CopyPrefix, read.IsFinal = j.copyPrefix, true
	parts, _ := j.readAllPages(read)
	if history.IsResident(document) {
		location := newOperation(history.Locate, document)
		location.CopyPrefix = j.copyPrefix
		j.callUntilDefinite(location)
	}
	return parts
}

// exerciseCopies reads each copy. It then repeats the copy's last edits and the original's next one,
// which must all get the seqs that they have in the original.
func (j *backupJob) exerciseCopies() {
	events := j.recorder.GetEvents()
	forEachConcurrently(j.documents, func(document string) {
		parts := j.readCopy(document)
		if len(parts) == 0 {
			return
		}
		for _, edit := range findEditsAround(events, document, parts[len(parts)-1].Seq) {
			edit.CopyPrefix = j.copyPrefix
			j.tasks.Go(func() { j.callUntilDefinite(edit) })
		}
	})
}

// findEditsAround returns the acknowledged edits from repeatedEditCount before lastSeq to the one after
// it, as far as newAppend can rebuild them.
func findEditsAround(events []*history.Event, document string, lastSeq uint64) []operation {
	edits := map[uint64]operation{}
	for _, event := range events {
		isInRange := event.Seq > 0 && event.Seq+repeatedEditCount > lastSeq && event.Seq <= lastSeq+1
		if !isInRange || event.Kind != history.Append || event.Document != document {
			continue
		}
		if edit := newAppend(document, event.ClientID, event.ClientSeq); history.ComputeDigest(edit.body) == event.Digest {
			edits[event.Seq] = edit
		}
	}
	return slices.Collect(maps.Values(edits))
}

func (j *backupJob) recordCommand(event history.Event) {
	for _, document := range j.documents {
		event.Document, event.CopyPrefix = document, j.copyPrefix
		j.recordEvent(event)
	}
}

// runCommand runs bivane against the admin port of a random node, and returns its standard output.
func (w *workload) runCommand(timeout time.Duration, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	command := exec.CommandContext(ctx, w.Binary, arguments...)
	command.Env = append(os.Environ(), "BIVANE_ADMIN_URL="+w.selectNode().AdminURL, "BIVANE_TOKEN="+w.readToken())
	output, err := command.Output()
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		err = fmt.Errorf("%w: %s", err, exit.Stderr)
	}
	return output, err
}
