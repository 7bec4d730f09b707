// Package docs checks the repository's Markdown files.
package docs
