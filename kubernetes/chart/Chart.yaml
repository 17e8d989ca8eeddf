apiVersion: v2
name: tailblame
description: A cache that moves its space to the backends that block slow pages.
version: 0.10.0
appVersion: 0.10.0
kubeVersion: ">=1.31.0-0"
