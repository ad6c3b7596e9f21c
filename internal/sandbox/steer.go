package sandbox

import (
	"encoding/binary"
	"errors"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

// Offsets in the kernel's struct bpf_sk_lookup.
const (
	lookupFamily   = 8
	lookupProtocol = 12
	lookupLocalIP4 = 40
)

// steerToExit makes Exit accept connections to every port of every foreign address.
// A socket lookup program does that without connection tracking, so traffic between
// the parts pays nothing for it.
func (n *Net) steerToExit() error {
	sockets, err := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.SockMap, KeySize: 4, ValueSize: 8, MaxEntries: 1})
	if err != nil {
		return err
	}
	defer sockets.Close() // the program keeps it
	raw, err := n.Exit.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = sockets.Put(uint32(0), uint64(fd)) })
	if err := errors.Join(closed, err); err != nil {
		return err
	}
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name:         "tidewell_exit",
		Type:         ebpf.SkLookup,
		AttachType:   ebpf.AttachSkLookup,
		Instructions: steeringProgram(sockets),
	})
	if err != nil {
		return err
	}
	defer program.Close() // the link keeps it
	attached, err := link.AttachNetNs(int(n.namespace.Fd()), program)
	if err != nil {
		return err
	}
	n.resources = append(n.resources, attached)
	return nil
}

func steeringProgram(sockets *ebpf.Map) asm.Instructions {
	const (
		lookup, socket = asm.R6, asm.R7
		pass           = "pass"
		verdictPass    = 1
	)
	return asm.Instructions{
		asm.Mov.Reg(lookup, asm.R1),
		asm.LoadMem(asm.R2, lookup, lookupFamily, asm.Word),
		asm.JNE.Imm(asm.R2, unix.AF_INET, pass),
		asm.LoadMem(asm.R2, lookup, lookupProtocol, asm.Word),
		asm.JNE.Imm(asm.R2, unix.IPPROTO_TCP, pass),
		asm.LoadMem(asm.R2, lookup, lookupLocalIP4, asm.Word),
		asm.JEq.Imm32(asm.R2, int32(binary.LittleEndian.Uint32(ownAddr.AsSlice())), pass),
		asm.And.Imm(asm.R2, 0xff), // the address's first byte
		asm.JEq.Imm(asm.R2, 127, pass),

		asm.StoreImm(asm.RFP, -4, 0, asm.Word),
		asm.LoadMapPtr(asm.R1, sockets.FD()),
		asm.Mov.Reg(asm.R2, asm.RFP),
		asm.Add.Imm(asm.R2, -4),
		asm.FnMapLookupElem.Call(),
		asm.JEq.Imm(asm.R0, 0, pass),
		asm.Mov.Reg(socket, asm.R0),

		asm.Mov.Reg(asm.R1, lookup),
		asm.Mov.Reg(asm.R2, socket),
		asm.Mov.Imm(asm.R3, 0),
		asm.FnSkAssign.Call(),
		asm.Mov.Reg(asm.R1, socket),
		asm.FnSkRelease.Call(),

		asm.Mov.Imm(asm.R0, verdictPass).WithSymbol(pass),
		asm.Return(),
	}
}
