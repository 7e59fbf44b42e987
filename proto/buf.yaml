version: v2
lint:
  use: [STANDARD]
  except: [SERVICE_SUFFIX]
  ignore: [pd] # Its names are not ours to choose.
breaking:
  use: [FILE]
