package adminapi

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/network/signing"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/operations"
	"github.com/bivane/fabric/internal/security/auth"
)

// command is a request that changes the cluster, and so needs an operator's signature.
type command struct {
	// action and target are for the log.
	action, target string
	approval       admin.Approval
	// run runs on the event loop, and calls done exactly once.
	run func(manager *operations.Manager, done func(proto.Message, error))
}

func (s *server) newCommandHandler(parse func(*http.Request) (command, *protocol.Error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c, failure := parse(r)
		if failure == nil && slices.Contains(c.approval.SignedEntries, nil) {
			failure = protocol.NewError(protocol.CodeInvalidRequest, `"signed_entries" has a null`)
		}
		if failure = cmp.Or(httpapi.CheckRequestHead(r), failure); failure != nil {
			problem.Write(w, failure)
			return
		}
		missingSignatures := make(chan *signing.MissingError, 1)
		subject, address := auth.GetSubject(r.Context()), r.RemoteAddr
		message, failure := s.runTask(r, func(f *fabric.Fabric, reply func(proto.Message, *protocol.Error)) {
			c.runWithApproval(f, func(message proto.Message, err error) {
				outcome := "done"
				if missing, isMissing := errors.AsType[*signing.MissingError](err); isMissing {
					outcome = admin.CodeSignatureRequired
					missingSignatures <- missing
				} else if err != nil {
					outcome = err.Error()
				}
				auth.LogAction(s.logger, c.action, subject, c.target, "address", address, "outcome", outcome)
				reply(message, toRefusal(err))
			})
		})
		select {
		case missing := <-missingSignatures:
			requestSignatures(w, missing)
		default:
			writeReply(w, message, failure)
		}
	})
}

func (c command) runWithApproval(f *fabric.Fabric, done func(proto.Message, error)) {
	release, err := f.Links().Guard().AddApprovals(c.approval.SignedEntries)
	if err != nil {
		done(nil, err)
		return
	}
	c.run(f.Operations(), func(message proto.Message, err error) {
		release()
		done(message, err)
	})
}

func requestSignatures(w http.ResponseWriter, missing *signing.MissingError) {
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(http.StatusForbidden)
	_ = json.NewEncoder(w).Encode(admin.Error{ // It fails only if the client has disconnected.
		Status: http.StatusForbidden, Code: admin.CodeSignatureRequired, Detail: missing.Error(),
		SignatureRequest: admin.SignatureRequest{ClusterID: missing.ClusterID, UnsignedEntries: missing.Entries},
	})
}

func parseDrain(r *http.Request) (command, *protocol.Error) {
	var request admin.DrainRequest
	failure := decodeBody(r, &request)
	target, action := &wire.Target{Site: request.Site, Node: request.Node}, "drain"
	if request.Cancel {
		action = "cancel-drain"
	}
	return command{action, signing.FormatTarget(target.Site, target.Node), request.Approval, func(manager *operations.Manager, done func(proto.Message, error)) {
		manager.SetDraining(target, !request.Cancel, func(resolved *wire.Target, err error) { done(resolved, err) })
	}}, cmp.Or(failure, validateTarget(target))
}

func parseRemove(r *http.Request) (command, *protocol.Error) {
	request := admin.RemoveRequest{Mode: string(operations.RemoveDrained)}
	failure := decodeBody(r, &request)
	target := &wire.Target{Site: request.Site, Node: request.Node}
	mode, modes := operations.RemovalMode(request.Mode), []operations.RemovalMode{
		operations.RemoveDrained, operations.RemoveLost, operations.RemoveForced,
	}
	if failure = cmp.Or(failure, validateTarget(target)); failure == nil && !slices.Contains(modes, mode) {
		failure = protocol.NewError(protocol.CodeInvalidRequest, "mode is %q, expected one of %q", mode, modes)
	}
	return command{"remove-" + request.Mode, signing.FormatTarget(target.Site, target.Node), request.Approval, func(manager *operations.Manager, done func(proto.Message, error)) {
		manager.Remove(target, mode, func(err error) { done(target, err) })
	}}, failure
}

func parseFinalize(r *http.Request) (command, *protocol.Error) {
	var approval admin.Approval
	failure := decodeBody(r, &approval)
	return command{"finalize", "", approval, func(manager *operations.Manager, done func(proto.Message, error)) {
		manager.FinalizeUpgrade(func(err error) { done(&wire.Finalization{ClusterVersion: uint32(version.MaxCluster)}, err) })
	}}, failure
}

func parseEndorse(r *http.Request) (command, *protocol.Error) {
	var approval admin.Approval
	failure := decodeBody(r, &approval)
	return command{"endorse", "", approval, func(manager *operations.Manager, done func(proto.Message, error)) {
		manager.EndorseState(func(err error) { done(&emptypb.Empty{}, err) })
	}}, failure
}

func parseRevoke(r *http.Request) (command, *protocol.Error) {
	var request admin.RevokeRequest
	failure := decodeBody(r, &request)
	target := &wire.Target{Node: request.Node}
	return command{"revoke-certificates", signing.FormatTarget("", request.Node), request.Approval, func(manager *operations.Manager, done func(proto.Message, error)) {
		manager.RevokeCertificates(request.Node, request.KeptCertificate, request.Force, func(err error) { done(target, err) })
	}}, cmp.Or(failure, validateTarget(target))
}

// decodeBody leaves request unchanged if the body is empty.
func decodeBody(r *http.Request, request any) *protocol.Error {
	decoder := json.NewDecoder(http.MaxBytesReader(nil, r.Body, admin.MaxCommandBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(request); err != nil && !errors.Is(err, io.EOF) {
		return protocol.NewError(protocol.CodeInvalidRequest, "the body is not a valid JSON request: %v", err)
	}
	return nil
}

func validateTarget(target *wire.Target) *protocol.Error {
	if (target.Site == "") == (target.Node == "") {
		return protocol.NewError(protocol.CodeInvalidRequest, `exactly one of "site" and "node" must be set`)
	}
	if sizeBytes := len(target.Site + target.Node); sizeBytes > maxNameBytes {
		return protocol.NewError(protocol.CodeInvalidRequest, "the name has %d bytes; the limit is %d", sizeBytes, maxNameBytes)
	}
	return nil
}
