package wire

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// GetPayload returns the field of the request that can be very large, if it has one.
func (r *Request) GetPayload() []byte {
	switch part := r.GetRestore().GetPart(); {
	case len(r.GetAppend().GetEdits()) > 0:
		return r.GetAppend().Edits[0]
	case part.GetSnapshot() != nil:
		return part.Snapshot.Data
	case len(part.GetEdits()) > 0:
		return part.Edits[0].Data
	default:
		return r.GetSnapshot().GetData()
	}
}

// CopyWithPayload returns a request that has a payload with another, and shares its remaining data.
func (r *Request) CopyWithPayload(payload []byte) *Request {
	copied := copyShallowly(r)
	switch operation := r.Operation.(type) {
	case *Request_Append:
		edits := copyShallowly(operation.Append)
		edits.Edits, copied.Operation = slices.Concat([][]byte{payload}, edits.Edits[1:]), &Request_Append{Append: edits}
	case *Request_Snapshot:
		snapshot := copyShallowly(operation.Snapshot)
		snapshot.Data, copied.Operation = payload, &Request_Snapshot{Snapshot: snapshot}
	case *Request_Restore:
		restore, part := copyShallowly(operation.Restore), copyShallowly(operation.Restore.Part)
		restore.Part, copied.Operation = part, &Request_Restore{Restore: restore}
		if part.Snapshot != nil {
			part.Snapshot = copyShallowly(part.Snapshot)
			part.Snapshot.Data = payload
		} else {
			part.Edits = slices.Concat([]*Edit{copyShallowly(part.Edits[0])}, part.Edits[1:])
			part.Edits[0].Data = payload
		}
	}
	return copied
}

func copyShallowly[T proto.Message](message T) T {
	copied := message.ProtoReflect().New()
	message.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.Set(field, value)
		return true
	})
	result, _ := copied.Interface().(T)
	return result
}
