// Command csi is a CSI driver for the drill's nodes. A disk is a directory, which only its own zone's
// nodes can mount. Nothing cuts a node off from a disk that it has mounted, as with many real ones.
//
//	csi NODE ZONE DISKS
package main

import (
	"context"
	"errors"
	"log"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	registration "k8s.io/kubelet/pkg/apis/pluginregistration/v1"
)

const name, socket = "disks.drill.test", "/var/lib/kubelet/plugins_registry/disks.sock"

type driver struct {
	csi.UnimplementedNodeServer
	registration.UnimplementedRegistrationServer
	node, zone, disks string
}

func (driver) GetInfo(context.Context, *registration.InfoRequest) (*registration.PluginInfo, error) {
	return &registration.PluginInfo{Type: registration.CSIPlugin, Name: name, SupportedVersions: []string{"1.0.0"}}, nil
}

func (driver) NotifyRegistrationStatus(context.Context, *registration.RegistrationStatus) (*registration.RegistrationStatusResponse, error) {
	return &registration.RegistrationStatusResponse{}, nil
}

func (d driver) NodeGetInfo(context.Context, *csi.NodeGetInfoRequest) (*csi.NodeGetInfoResponse, error) {
	return &csi.NodeGetInfoResponse{NodeId: d.node}, nil
}

func (driver) NodeGetCapabilities(context.Context, *csi.NodeGetCapabilitiesRequest) (*csi.NodeGetCapabilitiesResponse, error) {
	return &csi.NodeGetCapabilitiesResponse{}, nil
}

func (d driver) NodePublishVolume(_ context.Context, req *csi.NodePublishVolumeRequest) (*csi.NodePublishVolumeResponse, error) {
	if zone := req.VolumeContext["zone"]; zone != "" && zone != d.zone {
		return nil, status.Errorf(codes.FailedPrecondition, "%s can't leave zone %s", req.VolumeId, zone)
	}
	disk := filepath.Join(d.disks, req.VolumeId)
	if err := errors.Join(os.MkdirAll(disk, 0o755), os.MkdirAll(req.TargetPath, 0o755)); err != nil {
		return nil, err
	}
	from, _ := os.Stat(disk)
	if to, _ := os.Stat(req.TargetPath); os.SameFile(from, to) {
		return &csi.NodePublishVolumeResponse{}, nil
	}
	return &csi.NodePublishVolumeResponse{}, syscall.Mount(disk, req.TargetPath, "", syscall.MS_BIND, "")
}

func (driver) NodeUnpublishVolume(_ context.Context, req *csi.NodeUnpublishVolumeRequest) (*csi.NodeUnpublishVolumeResponse, error) {
	_ = syscall.Unmount(req.TargetPath, 0) // if it is still mounted, the removal fails
	if err := os.Remove(req.TargetPath); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return &csi.NodeUnpublishVolumeResponse{}, nil
}

func main() {
	d := driver{node: os.Args[1], zone: os.Args[2], disks: os.Args[3]}
	_, _ = os.MkdirAll(filepath.Dir(socket), 0o755), os.Remove(socket) // Listen reports what matters
	l, err := net.Listen("unix", socket)
	if err != nil {
		log.Fatal(err)
	}
	server := grpc.NewServer()
	csi.RegisterNodeServer(server, d)
	registration.RegisterRegistrationServer(server, d)
	log.Fatal(server.Serve(l))
}
