package fleetfile

import (
	"fmt"
	"maps"

	"github.com/goccy/go-yaml/token"
)

// The parser's cost grows with the square of each of these. A fleet file needs 4 levels, 10 fields
// in a mapping, and one document.
const (
	maxDepth     = 16
	maxFields    = 256
	maxDocuments = 16
	maxKeyBytes  = 1024 // as in YAML's own specification
	// maxMoves bounds the tokens that the parser moves: all that follow, for each value that is left empty.
	maxMoves = 2e9
)

// checkShape finds, in linear time, what would make the parser slow.
func checkShape(tokens token.Tokens) (line int, excess string) {
	// For each bracket that is open, fields counts the keys so far by the column that they begin in.
	fields := []map[int]int{{}}
	var column, documents, moves int
	braces := []bool{false}
	for i, t := range tokens {
		if t.Prev == nil || t.Prev.Position.Line != t.Position.Line || t.Prev.Type == token.SequenceEntryType {
			column = t.Position.Column
		}
		here := fields[len(fields)-1]
		// In {a, b} the keys have no colon.
		bare := braces[len(braces)-1] && len(here) == 0 && (t.Type == token.CollectEntryType || t.Type == token.MappingEndType && t.Prev.Type != token.CollectEntryType)
		if bare || leavesEmpty(t, column) {
			moves += len(tokens) - i
		}
		switch t.Type {
		case token.SequenceStartType, token.MappingStartType:
			fields, braces = append(fields, map[int]int{}), append(braces, t.Type == token.MappingStartType)
		case token.SequenceEndType, token.MappingEndType:
			open := max(len(fields)-1, 1)
			fields, braces = fields[:open], braces[:open]
		case token.CollectEntryType:
			clear(here)
		case token.DocumentHeaderType, token.DocumentEndType:
			documents++
		case token.MappingValueType, token.MappingKeyType:
			here[column]++
			if t.Prev != nil && len(t.Prev.Value) > maxKeyBytes {
				return t.Position.Line, "a field's name is too long"
			}
			fallthrough
		case token.SequenceEntryType:
			maps.DeleteFunc(here, func(other, _ int) bool { return other > column })
		}
		switch {
		case len(fields) > maxDepth+1, len(here) > maxDepth, t.Type == token.SequenceEntryType && t.Position.Column > 8*maxDepth:
			return t.Position.Line, "the file is nested too deeply"
		case here[column] > maxFields:
			return t.Position.Line, fmt.Sprintf("a mapping has over %d fields. Clusters go in a list, each after a dash", maxFields)
		case moves > maxMoves:
			return t.Position.Line, "the file has too many fields with no value: leave them out"
		case documents > maxDocuments:
			return t.Position.Line, "the file has many YAML documents; a fleet file has one"
		}
	}
	return 0, ""
}

// leavesEmpty reports whether a value is missing after a token, on a line whose key begins at column.
func leavesEmpty(t *token.Token, column int) bool {
	if t.Type != token.MappingValueType && t.Type != token.SequenceEntryType {
		return false
	}
	next := t.Next
	for next != nil && next.Type == token.CommentType {
		next = next.Next
	}
	if next == nil {
		return false
	}
	ends := next.Type == token.CollectEntryType || next.Type == token.MappingEndType
	outdents := next.Position.Line > t.Position.Line && next.Position.Column <= column
	return ends || outdents && (t.Type == token.SequenceEntryType || next.Position.Column < column || next.Type != token.SequenceEntryType)
}

// documentsOf returns the tokens of each document that has any content. The parser would drop all that follows an empty one.
func documentsOf(tokens token.Tokens) (documents []token.Tokens) {
	within, directiveLine := false, 0
	for _, t := range tokens {
		switch {
		case t.Type == token.DocumentHeaderType || t.Type == token.DocumentEndType:
			within = false
		case within:
			documents[len(documents)-1] = append(documents[len(documents)-1], t)
		case t.Type == token.DirectiveType:
			directiveLine = t.Position.Line
		case t.Type != token.CommentType && t.Position.Line != directiveLine:
			within, documents = true, append(documents, token.Tokens{t})
		}
	}
	return documents
}
