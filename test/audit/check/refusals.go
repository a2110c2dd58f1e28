package check

// checkRefusals requires that the stated cause of each 409 was true during the request.
func (d *document) checkRefusals() {
	clientSeqs, trims := map[editKey]uint64{}, d.listWindowTrims()
	for key, seq := range d.appliedSeqs {
		clientSeqs[editKey{clientID: key.clientID, clientSeq: key.clientSeq}] = seq
	}
	for _, event := range d.events {
		findSeq := func(clientSeq uint64) uint64 {
			return clientSeqs[editKey{clientID: event.ClientID, clientSeq: clientSeq}]
		}
		ownSeq, seqBefore := d.appliedSeqs[getEditKey(event)], d.seqs.getBefore(event.Start)
		var isJustified bool
		switch event.GetCode() {
		case "expected_seq_mismatch":
			isJustified = event.ExpectedSeq != nil && *event.ExpectedSeq != event.Error.Seq &&
				event.Error.Seq >= seqBefore && (ownSeq == 0 || ownSeq > event.Error.Seq)
		case "client_seq_gap":
			missingSeq := findSeq(event.Error.NextClientSeq)
			isJustified = event.Error.NextClientSeq > 0 && event.Error.NextClientSeq < event.ClientSeq &&
				(missingSeq == 0 || missingSeq > seqBefore)
		case "client_seq_reused":
			isJustified = ownSeq == 0 && findSeq(event.ClientSeq) != 0
		case "already_applied":
			window := uint64(clientWindow)
			if d.mayBeTrimmed(event, trims[event.ClientID]) {
				window = trimmedClientWindow
			}
			isJustified = findSeq(event.ClientSeq+window) != 0 && event.Error.NextClientSeq > event.ClientSeq+window
		case "snapshot_beyond_end":
			isJustified = event.SnapshotSeq > event.Error.Seq && event.Error.Seq >= seqBefore
		default:
			continue
		}
		d.expectTrue(isJustified, "API "+event.GetCode(), event,
			"the refusal contradicts the log: seq %d was observed before the request, and the edit's own seq is %d", seqBefore, ownSeq)
	}
}

// checkGuards checks the answers to requests with a history_id or a fence_count. The other rules check that they have no effect.
func (d *document) checkGuards() {
	for _, event := range d.events {
		if isChanged := event.GetCode() == "history_changed"; isChanged || event.HasOtherHistory && event.IsDefinite() {
			d.expectTrue(isChanged && event.HasOtherHistory, "API history_changed", event, "has_other_history is %t", event.HasOtherHistory)
		}
		if event.IsFenced {
			d.expectTrue(event.Error != nil, "API fenced", event, "the request succeeded with another fence_count")
		}
	}
}
