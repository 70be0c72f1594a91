from gammamesh.cli.main import main

main()
