apiVersion: v2
name: epochstream
description: A replicated stream service for the output of workflows
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.27.0-0"
