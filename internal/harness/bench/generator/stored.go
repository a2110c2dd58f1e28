package generator

import (
	"iter"
	"sync"

	"github.com/bivane/fabric/internal/harness/bench/workload"
)

// storedSet is a generator's share of the workload.StoredDocuments. Their content follows from the seed, so
// each has a document only while it is loaded or verified, or once a probe has changed it.
type storedSet struct {
	generator *generator

	mutex  sync.Mutex
	probed map[workload.StoredDocument]*document
}

func (s *storedSet) isOwn(stored workload.StoredDocument) bool {
	job := s.generator.job
	return job.findGenerator(stored.Index, "") == job.Index
}

// listDocuments yields the result of build for each stored document.
func (s *storedSet) listDocuments(build func(workload.StoredDocument) *document) iter.Seq[*document] {
	return func(yield func(*document) bool) {
		g := s.generator
		for stored := range g.plan.ListStoredDocuments(g.job.NodeHosts, g.job.HostIndex) {
			if s.isOwn(stored) && !yield(build(stored)) {
				return
			}
		}
	}
}

func (s *storedSet) buildEmpty(stored workload.StoredDocument) *document {
	return newDocument(s.generator, s.generator.plan.BuildStoredDocument(stored))
}

// buildLoaded returns the document with the history that its preload and any probes have given it.
func (s *storedSet) buildLoaded(stored workload.StoredDocument) *document {
	s.mutex.Lock()
	d := s.probed[stored]
	s.mutex.Unlock()
	if d == nil {
		d = s.buildEmpty(stored)
		d.doesExist = true
		writer := d.history.AddWriter(d.newClientID(preloadRole))
		for data := range d.listInitialEdits(0, 1) {
			writer.RecordStored(data)
		}
	}
	return d
}

// retainForProbe returns the document of stored, or nil if another generator has it.
func (s *storedSet) retainForProbe(stored workload.StoredDocument) *document {
	g := s.generator
	if !s.isOwn(stored) || g.job.NodeHosts.FindDocumentHost(g.plan.FormatStoredID(stored), stored.Site) != g.job.HostIndex {
		return nil
	}
	d := s.buildLoaded(stored)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.probed[stored] = d
	return d
}
