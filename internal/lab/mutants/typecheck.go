package mutants

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
)

// A TypeChecker says whether a planted bug would compile, at a small part of the
// compiler's cost. It is safe for concurrent use.
type TypeChecker struct {
	positions *token.FileSet
	packages  map[string]listed // by directory
	parsed    sync.Map          // of each unpatched file's path, its *ast.File

	importing sync.Mutex
	importer  types.Importer
}

// listed is what go list says of a package.
type listed struct {
	ImportPath, Dir string
	Export          string // the file that has its compiled types
	GoFiles         []string
}

// NewTypeChecker compiles the module at root as it is, to learn what its packages export.
func NewTypeChecker(ctx context.Context, root string) (*TypeChecker, error) {
	var out, complaint bytes.Buffer
	list := exec.CommandContext(ctx, "go", "list", "-export", "-deps", "-json=ImportPath,Dir,Export,GoFiles", "./...")
	list.Dir, list.Stdout, list.Stderr = root, &out, &complaint
	if err := list.Run(); err != nil {
		return nil, fmt.Errorf("go list: %w\n%s", err, &complaint)
	}
	c := &TypeChecker{positions: token.NewFileSet(), packages: map[string]listed{}}
	exports := map[string]string{}
	for decoder := json.NewDecoder(&out); decoder.More(); {
		var pkg listed
		if err := decoder.Decode(&pkg); err != nil {
			return nil, err
		}
		c.packages[pkg.Dir], exports[pkg.ImportPath] = pkg, pkg.Export
	}
	c.importer = importer.ForCompiler(c.positions, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })
	return c, nil
}

// Check type-checks each package that has a patched file.
func (c *TypeChecker) Check(tree *Tree) error {
	dirs := map[string]bool{}
	for original := range tree.planted {
		if filepath.Ext(original) == ".go" { // Any other file is embedded.
			dirs[filepath.Dir(original)] = true
		}
	}
	for dir := range dirs {
		if err := c.checkPackage(dir, tree.planted); err != nil {
			return fmt.Errorf("it does not compile: %w", err)
		}
	}
	return nil
}

func (c *TypeChecker) checkPackage(dir string, planted map[string]string) error {
	pkg, found := c.packages[dir]
	if !found {
		return fmt.Errorf("there is no package in %s", dir)
	}
	var files []*ast.File
	for _, name := range pkg.GoFiles {
		file, err := c.parse(filepath.Join(dir, name), planted)
		if err != nil {
			return err
		}
		files = append(files, file)
	}
	_, err := (&types.Config{Importer: c}).Check(pkg.ImportPath, c.positions, files, nil)
	return err
}

func (c *TypeChecker) parse(path string, planted map[string]string) (*ast.File, error) {
	if patched, found := planted[path]; found {
		return parser.ParseFile(c.positions, patched, nil, parser.SkipObjectResolution)
	}
	if file, found := c.parsed.Load(path); found {
		return file.(*ast.File), nil
	}
	file, err := parser.ParseFile(c.positions, path, nil, parser.SkipObjectResolution)
	if err == nil {
		c.parsed.Store(path, file)
	}
	return file, err
}

// Import implements types.Importer.
func (c *TypeChecker) Import(path string) (*types.Package, error) {
	c.importing.Lock()
	defer c.importing.Unlock()
	return c.importer.Import(path)
}
