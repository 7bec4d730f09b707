apiVersion: v2
name: requorum
description: etcd clusters that take writes again when they lose their quorum, with none lost
version: 0.2.0
appVersion: "0.2"
kubeVersion: ">=1.30.0-0"
