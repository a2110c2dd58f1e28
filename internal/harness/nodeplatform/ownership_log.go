package nodeplatform

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/node/fabric"
)

// maxOwnershipLogBytes bounds what one boot appends: about 400,000 events.
const maxOwnershipLogBytes = 64 << 20

// ownershipLog appends an emulated node's admin.OwnershipEvent lines to a file, which the bench
// reads also after the node was killed.
type ownershipLog struct {
	file         *os.File
	site         string
	buffer       bytes.Buffer
	writtenBytes int
}

func openOwnershipLog(directory string, self *wire.Node) (*ownershipLog, error) {
	file, err := os.OpenFile(filepath.Join(directory, self.Name+".jsonl"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	return &ownershipLog{file: file, site: self.Site}, err
}

func (l *ownershipLog) recordEvent(key string, record *wire.Record, cause, previousSite string) {
	if location.IsShardKey(key) || cause == fabric.CauseCreated || cause == fabric.CauseReopened || l.writtenBytes > maxOwnershipLogBytes {
		return
	}
	var replicaSites []string
	for _, member := range record.Configuration.Members {
		replicaSites = append(replicaSites, member.Node.Site)
	}
	_ = json.NewEncoder(&l.buffer).Encode(admin.OwnershipEvent{
		Time: time.Now(), DocumentID: location.DocumentID(key), Epoch: record.Epoch, Site: l.site, PreviousSite: previousSite, Cause: cause,
		HandoverSite: findHandoverSite(record.Configuration, previousSite), ReplicaSites: replicaSites,
	})
}

func findHandoverSite(configuration *wire.Configuration, previousSite string) string {
	if slices.ContainsFunc(configuration.Members, func(member *wire.Member) bool {
		return member.Node.Site == previousSite && location.IsVoter(member)
	}) {
		return ""
	}
	return location.FindMember(configuration, configuration.TargetOwnerId).GetNode().GetSite()
}

// flushEvents writes the events of a turn. They are diagnostics, so a failed write loses them and no more.
func (l *ownershipLog) flushEvents() {
	if l.buffer.Len() > 0 {
		l.writtenBytes += l.buffer.Len()
		_, _ = l.file.Write(l.buffer.Bytes())
		l.buffer.Reset()
	}
}
