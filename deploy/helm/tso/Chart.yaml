apiVersion: v2
name: tso
description: A timestamp oracle for many tenants
type: application
version: 0.4.0
appVersion: v0.4.0
