package main

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
)

// index stands for a search engine. It is stored together with its cursor, so a crash repeats changes and misses none.
type index struct {
	Cursor string `json:"cursor"`
	// Texts has the text of each document.
	Texts map[string]string `json:"texts"`
}

func loadIndex(path string) (*index, error) {
	loaded := &index{Texts: map[string]string{}}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return loaded, nil
	} else if err != nil {
		return nil, err
	}
	return loaded, json.Unmarshal(data, loaded)
}

func (i *index) save(path string) error {
	data, err := json.Marshal(i)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func (i *index) search(word string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(i.Texts)), func(documentID string) bool { return !strings.Contains(i.Texts[documentID], word) })
}

// followChanges keeps the index at path equal to the documents that prefix covers, until ctx ends.
func followChanges(ctx context.Context, fabric *client.Client, prefix, path string) error {
	current, err := loadIndex(path)
	if err != nil {
		return err
	}
	for page, err := range fabric.WatchChanges(ctx, prefix, current.Cursor) {
		if err != nil {
			return err
		}
		for _, change := range page.Changes {
			if err := current.updateDocument(ctx, fabric, change.Id); err != nil {
				return err
			}
		}
		current.Cursor = page.Cursor
		if err := current.save(path); err != nil {
			return err
		}
	}
	return nil
}

// updateDocument reads the present content, so the order and the repetition of changes do not matter.
func (i *index) updateDocument(ctx context.Context, fabric *client.Client, documentID string) error {
	content, err := fabric.ReadAll(ctx, documentID, 0)
	if client.GetErrorCode(err) == protocol.CodeDeleted {
		delete(i.Texts, documentID)
		return nil
	} else if err != nil {
		return err
	}
	text := content.Snapshot.GetData()
	for _, edit := range content.Edits {
		text = append(text, edit.Data...)
	}
	i.Texts[documentID] = string(text)
	return nil
}
